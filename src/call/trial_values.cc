#include "call/trial_values.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <random>

#include "sandbox/guest_log.h"

namespace th {
namespace {

constexpr std::size_t kSmallNumbers = 32;
constexpr std::size_t kMostArguments = kMostLongTexts;
constexpr std::size_t kMostOfAKind = 256;
constexpr std::size_t kMixes = 128;  // Rows of a kind for all combinations, unless one list alone is longer.
constexpr std::int64_t kLateUs = 4'102'444'800'000'000;  // The start of 2100.

// From 1979 to 9999, in microseconds.
bool is_time(std::int64_t number) { return number > 300'000'000'000'000 && number < 253'402'300'900'000'000; }

template <class T>
void add_new(std::vector<T>& list, const std::vector<T>& more) {
  for (const T& value : more) {
    if (list.size() < kMostOfAKind && std::ranges::count(list, value) == 0) list.push_back(value);
  }
}

struct Values {
  std::vector<std::int64_t> numbers;
  std::vector<std::int64_t> times;
  std::vector<std::string> texts;

  void add(const std::vector<std::int64_t>& near) { add_new(is_time(near.front()) ? times : numbers, near); }
};

// A double is encoded as an integer that sorts like it. Those of everyday sizes give larger ones than a service counts.
std::int64_t whole_part(std::int64_t ordered) {
  const auto real = std::bit_cast<double>(ordered < 0 ? ordered ^ INT64_MAX : ordered);
  return std::abs(real) > 1e-12 && std::abs(real) < 1e14 ? static_cast<std::int64_t>(real) : ordered;
}

// The encoding names no types, but they can be told apart. A flag is the byte 0 or 1, a text ends with two zeros, and a
// number is eight bytes, highest first and with the sign flipped, so that it starts as no UTF-8 does.
Values arguments_in(std::string_view args) {
  Values values;
  for (std::size_t count = 0; !args.empty() && count < kMostArguments;) {
    if (args.front() == 0 || args.front() == 1) {
      args.remove_prefix(1);
      continue;
    }
    ++count;
    const std::string_view text = args.substr(0, args.substr(0, kMostTextBytes + 1).find('\0'));
    if (text.size() <= kMostTextBytes && args.substr(text.size()).starts_with(std::string_view("\0\0", 2)) &&
        printable_guest_text(text) == text) {
      add_new(values.texts, {std::string(text)});
      args.remove_prefix(text.size());
      continue;
    }
    std::uint64_t bytes = 0;
    if (args.size() < sizeof bytes) break;
    std::memcpy(&bytes, args.data(), sizeof bytes);
    args.remove_prefix(sizeof bytes);
    const std::int64_t number = whole_part(static_cast<std::int64_t>(std::byteswap(bytes)) ^ INT64_MIN);
    if (number != INT64_MIN && number != INT64_MAX) values.add({number, number + 1, number - 1});
  }
  return values;
}

// Leaves out the small numbers, which are tried anyway, and those that look like the bounds of types and containers:
// a right function may overflow on them, or loop for long.
Values constants_in(const Program& program) {
  constexpr std::uint64_t kLargest = 1'000'000'001;
  constexpr std::uint64_t kLeastBound = 1 << 20;
  constexpr std::uint64_t kNear = 64;
  Values values;
  for (const std::int64_t number : program.compared_numbers()) {
    const std::uint64_t size = number < 0 ? -static_cast<std::uint64_t>(number) : number;
    const bool is_bound = size >= kLeastBound && std::bit_floor(size + kNear) + kNear >= size;
    if (is_time(number) || (size <= kLargest && !is_bound && (number < 0 || size >= kSmallNumbers))) {
      values.add({number});
    }
  }
  return values;
}

// Every combination if there are few. Otherwise every value of each list, in combinations that are drawn.
std::vector<Constant> combinations(const Values& values) {
  const std::array sizes{values.numbers.size(), std::max<std::size_t>(values.times.size(), 1),
                         std::max<std::size_t>(values.texts.size(), 1)};
  const std::size_t all = sizes[0] * sizes[1] * sizes[2];
  std::vector<Constant> constants(std::min(all, std::max(kMixes, std::ranges::max(sizes))));
  std::minstd_rand random;  // NOLINT(cert-msc32-c,cert-msc51-cpp): every node must come to the same verdict.
  for (std::size_t n = 0; n < constants.size(); ++n) {
    std::size_t rest = n;
    const auto choose = [&](std::size_t size) {
      if (all == constants.size()) return std::exchange(rest, rest / size) % size;
      return size == std::ranges::max(sizes) && n < size ? n : random() % size;
    };
    Constant& constant = constants[n];
    constant.number = values.numbers[choose(sizes[0])];
    if (!values.times.empty()) constant.time_us = values.times[choose(sizes[1])];
    if (!values.texts.empty()) constant.text = values.texts[choose(sizes[2])];
  }
  return constants;
}

// The first has no text, since rows of zeros would add nothing to a sum.
std::vector<Constant> small_numbers_with(const std::vector<std::string>& texts) {
  std::vector<Constant> constants(std::max(kSmallNumbers, texts.size() + 1));
  for (std::size_t n = 0; n < constants.size(); ++n) {
    constants[n].number = static_cast<std::int64_t>(n);
    if (n != 0 && n <= texts.size()) constants[n].text = texts[n - 1];
  }
  return constants;
}

// Rows at every hour of the week and in every month, whose matches lie from seconds to months before or after them.
std::vector<Constant> spread_times() {
  constexpr std::int64_t kHoursOfAWeek = 168;
  constexpr std::int64_t kStepUs = 53 * 60 * kMinuteUs;  // 53 and 168 have no common factor.
  constexpr std::int64_t kGaps = 25;                     // Each is twice the last, from a second to 194 days.
  std::vector<Constant> constants;
  for (std::int64_t n = 0; n < kHoursOfAWeek; ++n) {
    constants.push_back({.number = n + 1,
                         .time_us = kFirstMadeUpUs + n * kStepUs + n % 60 * kMinuteUs,
                         .gap_us = (n % 2 == 0 ? 1'000'000 : -1'000'000) * (std::int64_t{1} << n % kGaps)});
  }
  return constants;
}

// Matches whose numbers differ by a tiny share, by most of their size, and by shares between those.
std::vector<Constant> spread_numbers() {
  constexpr std::int64_t kAround = 20'000;
  std::vector<Constant> constants;
  for (std::int64_t step = 1; step < kAround; step *= 2) {
    for (const std::int64_t sign : {1, -1}) constants.push_back({.number = kAround, .step = sign * step});
  }
  return constants;
}

bool reads_nulls(const abi::Stage& stage) {
  return std::ranges::any_of(stage.inputs, [](const abi::Input& input) {
    return std::ranges::any_of(input.columns, &abi::ColumnUse::nullable);
  });
}

bool reads(const abi::Stage& stage, abi::ColumnType type) {
  return std::ranges::any_of(stage.inputs, [type](const abi::Input& input) {
    return std::ranges::count(input.columns, type, &abi::ColumnUse::type) != 0;
  });
}

}  // namespace

std::vector<std::vector<Constant>> trial_values(const Program& program, const abi::Stage& stage,
                                                std::string_view args) {
  Values given = arguments_in(args);
  const Values coded = constants_in(program);
  Values all{{}, given.times, given.texts};
  add_new(all.times, coded.times);
  add_new(all.times, {kLateUs});
  add_new(all.texts, program.literals());
  if (!reads(stage, abi::ColumnType::timestamp)) all.times = given.times = {};
  if (!reads(stage, abi::ColumnType::string)) all.texts = given.texts = {};

  std::vector<std::vector<Constant>> sets{small_numbers_with(all.texts)};
  if (!given.numbers.empty() || !given.times.empty()) {
    add_new(given.numbers, {1});
    sets.push_back(combinations(given));
  }
  for (const std::int64_t sign : {1, -1}) {
    all.numbers = {sign};
    for (const auto& numbers : {given.numbers, coded.numbers}) {
      std::ranges::copy_if(numbers, std::back_inserter(all.numbers), [sign](auto n) { return n * sign > 1; });
    }
    sets.push_back(combinations(all));
  }
  if (reads(stage, abi::ColumnType::timestamp)) sets.push_back(spread_times());
  sets.push_back(spread_numbers());
  if (reads_nulls(stage)) sets.push_back({{.number = 1, .is_null = true}, {.number = 2, .is_null = true}});
  return sets;
}

}  // namespace th
