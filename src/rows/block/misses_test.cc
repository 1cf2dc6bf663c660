#include "rows/block/misses.h"

#include <gtest/gtest.h>

#include <set>

namespace th::rows {
namespace {

// Each byte is the offset of its read.
class ColdFile final : public File {
 public:
  Result<std::uint64_t> size() const override { return 256; }
  Result<> read(std::uint64_t offset, std::span<char> out) const override {
    std::ranges::fill(out, static_cast<char>(offset));
    return {};
  }
  bool read_cached(std::uint64_t offset, std::span<char> out) const override {
    ++tries;
    return !absent.contains(offset) && read(offset, out);
  }
  Result<> write(std::uint64_t /*offset*/, std::string_view /*bytes*/) override { return {}; }
  Result<> truncate(std::uint64_t /*size_bytes*/) override { return {}; }
  Result<> sync() override { return {}; }

  std::set<std::uint64_t> absent;
  mutable int tries = 0;
};

// What each read gave, or a dash.
std::string attempt(Misses& misses, const std::shared_ptr<File>& file, std::string_view offsets) {
  std::string all;
  for (const char offset : offsets) {
    std::string out(1, '?');
    all += misses.read(file, offset, out).value() ? out : "-";
  }
  return all;
}

TEST(Misses, ALaterAttemptReadsOnlyWhatCameBeforeTheFirstMiss) {
  const auto file = std::make_shared<ColdFile>();
  file->absent = {'b', 'd'};
  Misses misses;
  EXPECT_EQ(attempt(misses, file, "abcde"), "a-c-e");
  file->absent = {'d'};
  misses.try_again();
  EXPECT_FALSE(misses.empty());
  file->absent = {};
  misses.try_again();
  EXPECT_TRUE(misses.empty());
  file->tries = 0;
  EXPECT_EQ(attempt(misses, file, "abcde"), "abcde");
  EXPECT_EQ(file->tries, 1);
  const auto other = std::make_shared<ColdFile>();
  other->absent = {'c'};
  EXPECT_EQ(attempt(misses, other, "c"), "-");
}

TEST(Misses, APatientAttemptWaitsForWhatIsStillMissing) {
  const auto file = std::make_shared<ColdFile>();
  file->absent = {'a', 'c'};
  Misses misses;
  EXPECT_EQ(attempt(misses, file, "abc"), "-b-");
  misses.be_patient();
  misses.try_again();
  EXPECT_EQ(attempt(misses, file, "abc"), "abc");
  EXPECT_TRUE(misses.empty());
}

}  // namespace
}  // namespace th::rows
