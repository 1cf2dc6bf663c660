#include "cli/follow/pg_key_spellings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "base/contains.h"
#include "base/hash.h"
#include "ingest/formats/bad_input.h"
#include "ingest/formats/cell_text.h"
#include "ingest/formats/timestamps.h"

namespace th::follow {
namespace {

using Traits = std::vector<std::pair<std::string, std::string>>;  // Each with its form.

constexpr std::string_view kDigits = "0123456789";

// Its digits become zeros, up to an exponent.
std::string masked(std::string_view text) {
  std::string shape(text);
  std::ranges::replace_if(std::span(shape).first(std::min(shape.find_first_of("eE"), shape.size())),
                          absl::ascii_isdigit, '0');
  return shape;
}

int count_decimals(std::int64_t units, int scale) {
  for (; scale > 0 && units % 10 == 0; units /= 10) --scale;
  return scale;
}

Traits traits_of_number(std::string_view text, std::int64_t units, int scale) {
  const std::string shape = masked(text);
  const std::size_t mark = std::min(shape.rfind('.'), shape.size());
  return {{masked(std::to_string(units)), shape.substr(0, mark)},
          {fmt::format("{} decimals", count_decimals(units, scale)), shape.substr(mark)}};
}

// Gives the text with a placeholder for each number and word, whose spellings become traits.
std::string take_fields(std::string_view text, Traits& traits) {
  std::string layout;
  while (!text.empty()) {
    const std::string_view number = text.substr(0, text.find_first_not_of(kDigits));
    const std::string word(text.begin(), std::ranges::find_if_not(text, absl::ascii_isalpha));
    if (number.size() > 2) {
      layout += masked(number);
    } else if (!number.empty()) {
      layout += '#';
      if (number.size() == 1 || number[0] == '0')
        traits.emplace_back(fmt::format("padding {}", std::ranges::count(layout, '#')), masked(number));
    } else if (word.size() > 1) {
      layout += '@';
      traits.emplace_back(absl::AsciiStrToLower(word.substr(0, 3)), word);
    } else {
      layout += text[0];
    }
    text.remove_prefix(std::max({number.size(), word.size(), std::size_t{1}}));
  }
  return layout;
}

Traits traits_of_time(std::string_view text, std::int64_t time_us, const TimeParts& parts) {
  Traits traits{{fmt::format("{} decimals", count_decimals(time_us, 6)), masked(parts.fraction)}};
  std::string layout = take_fields({text.begin(), parts.fraction.begin()}, traits);
  layout += take_fields({parts.fraction.end(), parts.offset.begin()}, traits);
  traits.emplace_back("layout", layout);
  return traits;
}

Traits traits_of(const Column& column, std::string_view text, std::int64_t value, const ReadOptions& options) {
  if (column.type == ColumnType::boolean) return {{std::to_string(value), std::string(text)}};
  if (column.type != ColumnType::timestamp) return traits_of_number(text, value, column.scale);
  if (const Result<TimeParts> parts = find_time_parts(trimmed(text), options))
    return traits_of_time(text, value, *parts);
  Traits traits = traits_of_number(text, value, options.epoch_exponent.value_or(0));
  traits.emplace_back("layout", "count");
  return traits;
}

std::uint32_t hash_of(std::string_view text, const Column& column) {
  return static_cast<std::uint32_t>(checksum(text, column.id.value)) | 1U;
}

std::vector<std::uint32_t> offset_rules_of(const Column& column, std::string_view text, std::int64_t time_us,
                                           const ReadOptions& options) {
  if (column.type != ColumnType::timestamp) return {};
  const Result<TimeParts> parts = find_time_parts(trimmed(text), options);
  if (!parts) return {};
  const std::string_view end(parts->offset.begin(), text.end());
  std::vector rules{hash_of(end, column)};
  if (options.timezone && parse_offset(parts->offset) == options.timezone->At(absl::FromUnixMicros(time_us)).offset)
    rules.push_back(hash_of("local " + masked(end), column));
  return rules;
}

std::unexpected<Error> unlike_the_others(const Column& column, std::string_view text) {
  return bad_value(
      "column {}: the key {} is not written like the earlier ones, so another text could give the same key. Keep "
      "such keys in a column of strings",
      column.name, quoted_text(text));
}

}  // namespace

Result<> PgKeyForms::admit(const Column& column, std::string_view text, std::int64_t value,
                           const ReadOptions& options) {
  decltype(forms) added;
  for (const auto& [trait, form] : traits_of(column, text, value, options)) {
    const auto known = forms.find(hash_of(trait, column));
    if (known == forms.end()) {
      added[hash_of(trait, column)] = hash_of(form, column);
    } else if (known->second != hash_of(form, column)) {
      return unlike_the_others(column, text);
    }
  }
  if (std::vector<std::uint32_t> rules = offset_rules_of(column, text, value, options); !rules.empty()) {
    std::vector<std::uint32_t>& known = offset_rules.try_emplace(column.id, rules).first->second;
    std::erase_if(rules, [&known](std::uint32_t rule) { return !contains(known, rule); });
    if (rules.empty()) return unlike_the_others(column, text);
    known = std::move(rules);
    has_zoneless_times = has_zoneless_times || !options.timezone;
  }
  forms.merge(added);
  return {};
}

Result<> check_sole_spelling(const Column& column, std::string_view text) {
  using enum ColumnType;
  if (column.type != int32 && column.type != int64 && column.type != decimal) return {};
  std::string digits(text);
  std::erase(digits, '.');
  if (std::int64_t units = 0; absl::SimpleAtoi(digits, &units)) {
    std::string plain = fmt::format("{:0{}}", units, column.scale + (units < 0 ? 2 : 1));
    if (column.scale > 0) plain.insert(plain.size() - column.scale, ".");
    if (plain == text) return {};
  }
  return bad_value(
      "column {}: the key {} is no plain number with {} decimals, so another text could give the same key. Keep such "
      "keys in a column of strings",
      column.name, quoted_text(text), int{column.scale});
}

}  // namespace th::follow
