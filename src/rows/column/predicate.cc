#include "rows/column/predicate.h"

#include <absl/container/inlined_vector.h>

#include <cmath>

#include "partial/lexicon.h"
#include "rows/column/kernels.h"

namespace th::rows {
namespace {

using abi::Compare;

// Up to this many values, a vector pass for each beats a look-up for each row.
constexpr std::size_t kMostPasses = 32;
constexpr double kInfinity = std::numeric_limits<double>::infinity();

void keep_numbers(const Packed& values, Run run, std::span<const std::int64_t> sorted, std::uint64_t* mask) {
  if (sorted.size() == 1) return keep_inside(values, run, {sorted[0], sorted[0]}, mask);
  if (sorted.size() > kMostPasses) {
    return keep_if(run.size(), mask,
                   [&](std::uint32_t at) { return std::ranges::binary_search(sorted, values[run.begin + at]); });
  }
  Mask unlisted;
  fill_mask(run.size(), unlisted.data());
  for (const std::int64_t number : sorted) keep_outside(values, run, {number, number}, unlisted.data());
  for (std::uint32_t word = 0; word < mask_words(run.size()); ++word) mask[word] &= ~unlisted[word];
}

// As a run of rows in key order nearly always has for its key.
bool has_one_value(const Packed& values, Run run) {
  if (run.size() == 0) return false;
  Mask others;
  fill_mask(run.size(), others.data());
  keep_outside(values, run, {values[run.begin], values[run.begin]}, others.data());
  return count_mask(run.size(), others.data()) == 0;
}

// The stored numbers that compare equal to a value: both zeros for a zero, and none for a NaN.
Range equal_to(double value) {
  if (std::isnan(value)) return {};
  return value == 0 ? Range{number_of(-0.0), number_of(0.0)} : Range{number_of(value), number_of(value)};
}

Range passing_range(Compare compare, Range equal, Range all) {
  if (equal.empty()) return {};
  switch (compare) {
    case Compare::lt:
      return equal.min == all.min ? Range() : Range{all.min, equal.min - 1};
    case Compare::le:
      return {all.min, equal.max};
    case Compare::gt:
      return equal.max == all.max ? Range() : Range{equal.max + 1, all.max};
    case Compare::ge:
      return {equal.min, all.max};
    default:
      return equal;
  }
}

}  // namespace

void keep_listed(const Packed& values, Run run, std::span<const std::int64_t> sorted, std::uint64_t* mask) {
  keep_numbers(values, run, sorted, mask);
}

void keep_listed(const ColumnView& column, Run run, const abi::Values& sorted, std::uint64_t* mask) {
  if (const auto* texts = std::get_if<std::vector<std::string>>(&sorted)) {
    const auto is_listed = [&](std::uint32_t at) {
      return std::binary_search(texts->begin(), texts->end(), column.text_at(run.begin + at));
    };
    if (!has_one_value(column.values, run)) return keep_if(run.size(), mask, is_listed);
    if (!is_listed(0)) std::fill_n(mask, mask_words(run.size()), 0);
  } else {
    keep_numbers(column.values, run, std::get<std::vector<std::int64_t>>(sorted), mask);
  }
}

Predicate::Predicate(const Shape& shape, std::uint32_t position, Compare compare, const abi::Values& values)
    : position_(position), compare_(compare), dictionary_(shape.dictionaries[position].get()) {
  absl::InlinedVector<Range, 1> equals;
  if (compare == Compare::is_null || compare == Compare::not_null) {
    test_ = compare == Compare::is_null ? Test::null : Test::not_null;
  } else if (const auto* texts = std::get_if<std::vector<std::string>>(&values); texts != nullptr && !texts->empty()) {
    test_ = Test::text;
    texts_ = *texts;
    std::ranges::sort(texts_);
  } else if (const auto* reals = std::get_if<std::vector<double>>(&values)) {
    for (const double real : *reals) equals.push_back(equal_to(real));
    prepare_numbers(equals, {number_of(-kInfinity), number_of(kInfinity)});
  } else if (const auto* integers = std::get_if<std::vector<std::int64_t>>(&values)) {
    for (const std::int64_t integer : *integers) equals.push_back({integer, integer});
    prepare_numbers(equals, Range::all());
  }
}

void Predicate::prepare_numbers(std::span<const Range> equals, Range all) {
  if (compare_ != Compare::in) {
    test_ = compare_ == Compare::ne ? Test::outside : Test::inside;
    range_ = passing_range(compare_, equals[0], all);
    return;
  }
  test_ = Test::listed;
  for (const Range equal : equals) {
    if (!equal.empty()) numbers_.insert(numbers_.end(), {equal.min, equal.max});
  }
  std::ranges::sort(numbers_);
  numbers_.erase(std::ranges::unique(numbers_).begin(), numbers_.end());
}

bool Predicate::passes(std::string_view text) const {
  switch (compare_) {
    case Compare::ne:
      return text != texts_[0];
    case Compare::lt:
      return text < texts_[0];
    case Compare::le:
      return text <= texts_[0];
    case Compare::gt:
      return text > texts_[0];
    case Compare::ge:
      return text >= texts_[0];
    default:
      return std::binary_search(texts_.begin(), texts_.end(), text);
  }
}

void Predicate::test_new_codes() {
  for (const std::uint32_t codes = dictionary_->codes(); tested_codes_ < codes; ++tested_codes_) {
    if (!passes(dictionary_->text(tested_codes_))) continue;
    passing_codes_.set(tested_codes_);
    numbers_.push_back(tested_codes_);
  }
}

Range Predicate::bounds() {
  if (test_ == Test::text) test_new_codes();
  if (test_ != Test::text && test_ != Test::listed) return range().value_or(Range::all());
  return numbers_.empty() ? Range() : Range{numbers_.front(), numbers_.back()};
}

// Only once enough rows have come to pay for clearing `by_code_`.
bool Predicate::remembers(const Lexicon* lexicon, Run run) {
  constexpr std::uint64_t kMostCodesForARow = 16;
  if (lexicon == nullptr || (lexicon_rows_ += run.size()) * kMostCodesForARow < lexicon->codes()) return false;
  if (std::exchange(edition_, lexicon->edition()) != lexicon->edition()) {
    by_code_.clear();
    lexicon_rows_ = 0;
  }
  by_code_.resize(lexicon->codes());
  return true;
}

void Predicate::keep_texts(const ColumnView& column, Run run, std::uint64_t* mask) {
  if (column.own_codes && remembers(column.lexicon, run)) {
    return keep_if(run.size(), mask, [&](std::uint32_t at) {
      std::optional<bool>& known = by_code_[column.values[run.begin + at]];
      if (!known) known = passes(column.text_at(run.begin + at));
      return *known;
    });
  }
  if (column.own_codes) {
    return keep_if(run.size(), mask, [&](std::uint32_t at) { return passes(column.text_at(run.begin + at)); });
  }
  test_new_codes();
  if (numbers_.size() <= kMostPasses) return keep_numbers(column.values, run, numbers_, mask);
  keep_if(run.size(), mask, [&](std::uint32_t at) { return passing_codes_[column.values[run.begin + at]]; });
}

void Predicate::keep(const ColumnView& column, Run run, std::uint64_t* mask) {
  const std::int64_t null = test_ == Test::null ? 1 : 0;
  if (null == 1 || column.has_nulls()) keep_inside(column.nulls, run, {null, null}, mask);
  switch (test_) {
    case Test::inside:
      return keep_inside(column.values, run, range_, mask);
    case Test::outside:
      return keep_outside(column.values, run, range_, mask);
    case Test::listed:
      return keep_numbers(column.values, run, numbers_, mask);
    case Test::text:
      return keep_texts(column, run, mask);
    default:
      return;
  }
}

}  // namespace th::rows
