#include "rows/column/column.h"

#include "base/secret_hash.h"
#include "partial/lexicon.h"
#include "rows/column/kernels.h"
#include "rows/column/shape.h"

namespace th::rows {
namespace {

std::vector<std::int64_t> unpack(const Packed& values, std::uint32_t rows) {
  std::vector<std::int64_t> numbers(rows + kVectorSlackBytes / sizeof(std::int64_t));
  copy_values(values, {0, rows}, nullptr, sizeof(std::int64_t), reinterpret_cast<std::byte*>(numbers.data()));
  numbers.resize(rows);
  return numbers;
}

std::vector<std::int64_t> pick(const std::vector<std::int64_t>& numbers, std::span<const std::uint32_t> rows) {
  std::vector<std::int64_t> result(rows.size());
  std::ranges::transform(rows, result.begin(), [&](std::uint32_t row) { return numbers[row]; });
  return result;
}

}  // namespace

Value ColumnView::value_at(std::size_t row, ColumnType type) const {
  if (is_null(row)) return {};
  if (type == ColumnType::string) return text_at(row);
  if (type == ColumnType::float64) return std::bit_cast<double>(flip_float_bits(values[row]));
  return values[row];
}

const ColumnView& null_column() {
  static constexpr std::array<std::uint32_t, 2> kOneEmptyString{};
  static constexpr ColumnView kNulls{.nulls = {.base = 1}, .bounds = kOneEmptyString.data(), .text = ""};
  return kNulls;
}

bool same_value(const Value& left, const Value& right) {
  const auto* left_float = std::get_if<double>(&left);
  const auto* right_float = std::get_if<double>(&right);
  if (left_float != nullptr && right_float != nullptr) return number_of(*left_float) == number_of(*right_float);
  return left == right;
}

ColumnValues ColumnValues::of(const ColumnView& view, std::uint32_t rows, ColumnType type) {
  ColumnValues column{.numbers = unpack(view.values, rows)};
  if (view.has_nulls()) column.nulls = unpack(view.nulls, rows);
  if (type != ColumnType::string) return column;
  for (std::int64_t code = 0, last = Range::of(column.numbers).max; code <= last; ++code) {
    column.texts.emplace_back(view.text + view.bounds[code], view.bounds[code + 1] - view.bounds[code]);
  }
  return column;
}

void ColumnValues::append(ColumnValues&& more) {
  if (!nulls.empty() || !more.nulls.empty()) {
    nulls.resize(numbers.size());
    more.nulls.resize(more.numbers.size());
    nulls.insert(nulls.end(), more.nulls.begin(), more.nulls.end());
  }
  if (!texts.empty()) {
    for (std::int64_t& code : more.numbers) code += std::ssize(texts);
  }
  if (numbers.empty()) {
    numbers = std::move(more.numbers);
  } else {
    numbers.insert(numbers.end(), more.numbers.begin(), more.numbers.end());
  }
  texts.insert(texts.end(), more.texts.begin(), more.texts.end());
  text_owners.insert(text_owners.end(), more.text_owners.begin(), more.text_owners.end());
}

ColumnValues ColumnValues::picked(std::span<const std::uint32_t> rows) const {
  return {pick(numbers, rows), nulls.empty() ? nulls : pick(nulls, rows), texts, text_owners};
}

std::vector<std::int64_t> ColumnValues::tokens() const {
  std::vector<std::int64_t> result = numbers;
  if (texts.empty()) return result;
  for (std::int64_t& token : result) token = token_of(texts[token]);
  return result;
}

void ColumnValues::mix_into(std::span<std::uint64_t> hashes) const {
  for (std::size_t row = 0; row < hashes.size(); ++row)
    hashes[row] = mix_key(hashes[row], texts.empty() ? numbers[row] : secret_token(texts[numbers[row]]));
}

OwnedColumn::OwnedColumn(ColumnValues values, SharedDictionary* dictionary) {
  if (dictionary != nullptr && !share_texts(values, *dictionary)) own_texts(values);
  view_.values = pack(values.numbers, values_);
  view_.nulls = pack(values.nulls, nulls_);
}

OwnedColumn::OwnedColumn(std::span<const std::uint32_t> codes, std::shared_ptr<const Lexicon> lexicon)
    : view_{{}, {}, true, lexicon->codes(), lexicon->bounds(), lexicon->bytes(), lexicon.get()},
      lexicon_(std::move(lexicon)) {
  view_.values = pack(std::vector<std::int64_t>(codes.begin(), codes.end()), values_);
}

void OwnedColumn::reorder(std::span<const std::uint32_t> rows) {
  view_.values = pick(view_.values, rows, values_);
  view_.nulls = pick(view_.nulls, rows, nulls_);
}

std::size_t OwnedColumn::size_bytes() const {
  return sizeof *this + values_.size_bytes() + nulls_.size_bytes() + bounds_.size() * sizeof bounds_[0] + text_.size();
}

std::size_t OwnedColumn::borrowed_bytes() const { return texts_ ? texts_->size_bytes() : 0; }

bool OwnedColumn::share_texts(ColumnValues& values, SharedDictionary& dictionary) {
  if (values.texts.size() > SharedDictionary::kMaxCodes) return false;
  std::array<std::uint8_t, SharedDictionary::kMaxCodes> shared{};
  for (std::size_t code = 0; code < values.texts.size(); ++code) {
    const auto known = dictionary.code_of(values.texts[code]);
    if (!known) return false;
    shared[code] = *known;
  }
  for (std::int64_t& code : values.numbers) code = shared[code];
  view_.bounds = dictionary.bounds();
  view_.text = dictionary.bytes();
  return true;
}

void OwnedColumn::own_texts(const ColumnValues& values) {
  bounds_.reserve(values.texts.size() + 1);
  bounds_.push_back(0);
  for (const std::string_view text : values.texts)
    bounds_.push_back(bounds_.back() + static_cast<std::uint32_t>(text.size()));
  text_.reserve(bounds_.back());
  // Those of a block lie back to back, and are copied at once.
  std::string_view joined;
  for (const std::string_view text : values.texts) {
    if (text.data() != joined.data() + joined.size()) {
      text_.insert(text_.end(), joined.begin(), joined.end());
      joined = text.substr(0, 0);
    }
    joined = {joined.data(), joined.size() + text.size()};
  }
  text_.insert(text_.end(), joined.begin(), joined.end());
  view_.bounds = bounds_.data();
  view_.text = text_.data();
  view_.own_codes = true;
  view_.fixed_codes = static_cast<std::uint32_t>(values.texts.size());
}

}  // namespace th::rows
