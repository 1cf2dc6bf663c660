#include "partial/integer_index.h"

#include <gtest/gtest.h>

#include <array>
#include <random>
#include <unordered_map>

namespace th {
namespace {

// Keys lie close together or far apart, around zero or across the ends of the type, and may creep or jump.
class Keys {
 public:
  explicit Keys(std::mt19937_64& random) : random_(random) { jump(); }

  void jump() {
    centre_ = std::array<std::uint64_t, 4>{0, INT64_MAX, INT64_MAX - 5000, random_()}.at(random_() % 4);
    spread_ = std::array<std::uint64_t, 5>{1, 40, 3000, 200'000, UINT64_MAX}.at(random_() % 5);
    step_ = random_() % 4 == 0 ? std::uint64_t{1} << random_() % 48 : 1;
    creep_ = random_() % 3 - 1;
  }
  std::int64_t next() {
    return static_cast<std::int64_t>((centre_ += creep_) + (random_() % spread_ - spread_ / 2) * step_);
  }

 private:
  std::mt19937_64& random_;
  std::uint64_t centre_ = 0, spread_ = 0, step_ = 0, creep_ = 0;
};

TEST(IntegerIndex, NumbersKeysInOrderOfFirstAppearance) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Keys source(random);
    IntegerIndex index;
    std::unordered_map<std::int64_t, std::uint32_t> model;
    const auto number_of = [&](std::int64_t key) { return model.try_emplace(key, model.size()).first->second; };
    for (int step = 0; step < 16; ++step) {
      if (random() % 8 == 0) source.jump();
      if (random() % 8 == 0) {
        index.clear();
        model.clear();
      }
      std::vector<std::int64_t> keys(random() % (std::size_t{1} << random() % 14));
      for (std::int64_t& key : keys) key = source.next();
      std::vector<std::uint32_t> numbers(keys.size());
      if (random() % 4 == 0) {
        for (std::size_t i = 0; i < keys.size(); ++i) numbers[i] = index.insert(keys[i]);
      } else {
        index.insert(keys, numbers.data());
      }
      for (std::size_t i = 0; i < keys.size(); ++i) {
        ASSERT_EQ(numbers[i], number_of(keys[i]));
        ASSERT_EQ(index.key(numbers[i]), keys[i]);
      }
      ASSERT_EQ(index.size(), model.size());
      for (const std::int64_t key : {std::int64_t{0}, INT64_MIN, INT64_MAX, source.next(), source.next()})
        ASSERT_EQ(index.find(key), model.contains(key) ? std::optional(model.at(key)) : std::nullopt);
    }
  }
}

}  // namespace
}  // namespace th
