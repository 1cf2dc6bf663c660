#include "query/run/number_text.h"

#include <re2/re2.h>

#include <algorithm>

namespace th::query {
namespace {

struct Pattern {
  std::string trims;  // FM, or nothing.
  std::string before;
  std::string whole;
  std::string point;
  std::string fraction;
  std::string after;
};

std::optional<Pattern> read_pattern(std::string_view text) {
  static const re2::LazyRE2 kForm{R"((?i)(FM)?([$€£ ]*)((?:[09]+[,G])*[09]*)([.D]?)([09]*)([%$€£ ]*))"};
  Pattern read;
  auto& [trims, before, whole, point, fraction, after] = read;
  if (!re2::RE2::FullMatch(text, *kForm, &trims, &before, &whole, &point, &fraction, &after) || whole.empty() ||
      (!point.empty() && fraction.empty()))
    return std::nullopt;
  return read;
}

bool is_place(char each) { return each == '0' || each == '9'; }

// Without the spaces before it. The digits fit.
std::string grouped(std::string_view digits, std::string_view places) {
  std::string text;
  const std::size_t first_zero = places.find('0');
  for (std::size_t end = places.size(); end > 0 && (!digits.empty() || end > first_zero); --end) {
    const std::size_t at = end - 1;
    text += !is_place(places[at]) ? ',' : digits.empty() ? '0' : digits.back();
    if (is_place(places[at]) && !digits.empty()) digits.remove_suffix(1);
  }
  return {text.rbegin(), text.rend()};
}

}  // namespace

std::optional<int> digits_after_the_point(std::string_view pattern) {
  return read_pattern(pattern).transform([](const Pattern& read) { return static_cast<int>(read.fraction.size()); });
}

bool append_by_pattern(std::string& out, std::string_view number, std::string_view pattern) {
  const std::optional<Pattern> read = read_pattern(pattern);
  const bool is_negative = number.starts_with('-');
  number.remove_prefix(is_negative ? 1 : 0);
  std::string whole(number.substr(0, number.find('.')));
  std::string fraction(number.substr(std::min(whole.size() + 1, number.size())));
  if (!read || fraction.size() != read->fraction.size()) return false;
  const bool trims = !read->trims.empty();
  const auto places = static_cast<std::size_t>(std::ranges::count_if(read->whole, is_place));
  if (whole.size() > places) {
    whole.assign(places, '#');
    fraction.assign(fraction.size(), '#');
  }
  if (trims) fraction.resize(std::max(fraction.find_last_not_of('0') + 1, read->fraction.rfind('0') + 1));
  if (whole == "0" && !fraction.empty()) whole.clear();
  whole = grouped(whole, read->whole);
  out.append(read->before).append(trims ? 0 : read->whole.size() - whole.size(), ' ');
  out.append(is_negative ? "-" : trims ? "" : " ").append(whole).append(read->point.empty() ? "" : ".");
  out.append(fraction).append(read->after);
  return true;
}

}  // namespace th::query
