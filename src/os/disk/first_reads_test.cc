#include "os/disk/first_reads.h"

#include <gtest/gtest.h>

namespace th {
namespace {

using Span = FirstReads::Span;

TEST(FirstReads, EachRegionIsFetchedWholeOnceUnlessItGoesUnread) {
  FirstReads reads;
  EXPECT_EQ(reads.mark(7, 70_KiB, 74_KiB), Span(64_KiB, 128_KiB));
  EXPECT_EQ(reads.mark(7, 64_KiB, 128_KiB), Span());
  EXPECT_EQ(reads.mark(7, 127_KiB, 193_KiB), Span(128_KiB, 256_KiB));
  EXPECT_EQ(reads.mark(UINT64_MAX, 0, 65_KiB), Span(0, 128_KiB));

  reads.note_miss();
  EXPECT_EQ(reads.mark(7, 70_KiB, 74_KiB), Span());
  const auto now = std::chrono::steady_clock::now();
  for (const int periods : {1, 2}) {
    reads.note_miss(now + periods * FirstReads::kMemory);
    EXPECT_EQ(reads.mark(7, 70_KiB, 74_KiB), Span());
  }
  EXPECT_EQ(reads.mark(7, 127_KiB, 193_KiB), Span(128_KiB, 256_KiB));
}

}  // namespace
}  // namespace th
