#include "rows/column/kernels.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <vector>

#include "fake/random.h"

namespace th::rows {
namespace {

// Values of one width, a run of them, and a mask of that run.
struct Sample {
  Sample(fake::Random& random, unsigned width) : values(300), mask(mask_words(300)) {
    const auto base = random.one_of<std::uint64_t>({0, -100ULL, 1ULL << 63, (1ULL << 63) - 200});
    for (std::int64_t& value : values) {
      const std::uint64_t offset = width == 0 ? 0 : random.next() >> (64 - 8 * width);
      value = static_cast<std::int64_t>(base + offset);
    }
    packed = pack(values, storage);
    run.begin = static_cast<std::uint32_t>(random.below(100));
    run.end = run.begin + static_cast<std::uint32_t>(random.below(200));
    fill_mask(run.size(), mask.data());
    const double density = random.one_of({0.01, 0.5, 1.0});
    keep_if(run.size(), mask.data(), [&](std::uint32_t) { return random.chance(density); });
  }

  std::vector<std::int64_t> values;
  Buffer storage;
  Packed packed;
  Run run;
  std::vector<std::uint64_t> mask;
};

// Calls `check` with many samples on each instruction set that this CPU has.
template <class Check>
void on_every_target(Check check) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    fake::Random random(1);
    for (int round = 0; round < 2000; ++round) check(random, Sample(random, random.one_of({0, 1, 2, 4, 8})));
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Kernels, CopyWidensAndCompresses) {
  on_every_target([](fake::Random& random, const Sample& sample) {
    const auto width = std::max(sample.packed.width, random.one_of<std::uint8_t>({1, 2, 4, 8}));
    const bool masked = random.chance(0.5);
    Bytes expected;
    for (std::uint32_t at = 0; at < sample.run.size(); ++at) {
      if (masked && ((sample.mask[at / 64] >> (at % 64)) & 1) == 0) continue;
      expected.append(reinterpret_cast<const char*>(&sample.values[sample.run.begin + at]), width);
    }
    const Buffer out(expected.size());
    copy_values(sample.packed, sample.run, masked ? sample.mask.data() : nullptr, width, out.data());
    ASSERT_EQ(std::string_view(reinterpret_cast<const char*>(out.data()), expected.size()), expected);
  });
}

TEST(Kernels, ListedRowsAreCopiedLikeMaskedOnes) {
  on_every_target([](fake::Random& random, const Sample& sample) {
    const auto width = std::max(sample.packed.width, random.one_of<std::uint8_t>({1, 2, 4, 8}));
    const std::size_t count = count_mask(sample.run.size(), sample.mask.data());
    std::vector<std::uint32_t> rows(count + kVectorSlackBytes / sizeof(std::uint32_t));
    list_set(sample.run, sample.mask.data(), rows.data());
    const Buffer listed(count * width);
    const Buffer masked(count * width);
    copy_listed(sample.packed, std::span(rows).first(count), width, listed.data());
    copy_values(sample.packed, sample.run, sample.mask.data(), width, masked.data());
    ASSERT_TRUE(std::equal(listed.data(), listed.data() + count * width, masked.data()));
  });
}

TEST(Kernels, FramesOfAnyWidthUnpackToTheirValues) {
  on_every_target([](fake::Random& random, const Sample& /*sample*/) {
    const auto width = random.one_of<std::uint8_t>({1, 2, 4, 8});
    Bytes packed(1024 + kVectorSlackBytes, '\0');
    for (char& byte : packed) byte = static_cast<char>(random.next());
    std::array<Frame, 3> frames;
    Bytes expected;
    for (Frame& frame : frames) {
      const auto bits = static_cast<std::uint32_t>(random.below(width * 8 + 1));
      frame = {packed.data(), static_cast<std::int64_t>(random.next()), bits > 56 ? 64 : bits,
               1 + static_cast<std::uint32_t>(random.below(128))};
      for (std::uint32_t at = 0; at < frame.count; ++at) {
        const std::uint64_t offset = Range{7, frame[at]}.spread();
        expected.append(reinterpret_cast<const char*>(&offset), width);
      }
    }
    const Buffer out(expected.size());
    unpack_frames(frames, 7, width, out.data());
    ASSERT_EQ(std::string_view(reinterpret_cast<const char*>(out.data()), expected.size()), expected);
  });
}

TEST(Kernels, RangesKeepTheRightRows) {
  on_every_target([](fake::Random& random, Sample sample) {
    const auto end = [&] {
      return random.one_of(
          {random.pick(sample.values), random.pick(sample.values), Range::all().min, Range::all().max});
    };
    const Range range{end(), end()};
    const bool inside = random.chance(0.5);
    auto expected = sample.mask;
    keep_if(sample.run.size(), expected.data(),
            [&](std::uint32_t at) { return range.contains(sample.values[sample.run.begin + at]) == inside; });
    (inside ? keep_inside : keep_outside)(sample.packed, sample.run, range, sample.mask.data());
    ASSERT_EQ(sample.mask, expected);
  });
}

}  // namespace
}  // namespace th::rows
