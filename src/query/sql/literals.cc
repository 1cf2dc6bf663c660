#include "query/sql/literals.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <re2/re2.h>
#include <simdjson.h>

#include <algorithm>

#include "base/contains.h"
#include "ingest/formats/bad_input.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

constexpr std::size_t kMostParsedNameBytes = 63;
constexpr std::size_t kMostGivenBytes = 8 << 20;
constexpr std::size_t kMostParameters = UINT16_MAX;
// No text that is UTF-8 starts with it.
constexpr std::string_view kPlaceholder = "\xff";

// Every name that the parser sees as it was written is shorter.
std::string stand_in(std::size_t number) { return fmt::format("{:0{}}", number, kMostParsedNameBytes); }

// As the parser reads one.
std::string name_of(std::string_view written) {
  if (!written.starts_with('"')) return absl::AsciiStrToLower(std::string(written));
  return absl::StrReplaceAll(std::string(written.substr(1, written.size() - 2)), {{"\"\"", "\""}});
}

bool is_digit(char each) { return absl::ascii_isdigit(static_cast<unsigned char>(each)); }

bool is_in_word(char each) {
  const auto byte = static_cast<unsigned char>(each);
  return absl::ascii_isalnum(byte) || each == '_' || byte >= 0x80;
}

std::string_view take(std::string_view& rest, std::size_t size) {
  const std::string_view taken = rest.substr(0, size);
  rest.remove_prefix(taken.size());
  return taken;
}

template <class Test>
std::size_t end_of_run(std::string_view text, std::size_t at, Test test) {
  while (at < text.size() && test(text[at])) ++at;
  return at;
}

// The bytes of the space that the text starts with, or zero. Editors and web pages put in those of Unicode unseen.
std::size_t space_size(std::string_view text) {
  if (text.empty() || static_cast<unsigned char>(text[0]) < 0x80)
    return !text.empty() && absl::ascii_isspace(text[0]) ? 1 : 0;
  const std::string_view three = text.substr(0, 3);
  const bool is_space =
      (three >= "\u2000" && three <= "\u200f") ||
      contains(std::array<std::string_view, 5>{"\u202f", "\u205f", "\u2060", "\u3000", "\ufeff"}, three);
  return text.starts_with("\u00a0") ? 2 : is_space ? 3 : 0;
}

void skip_spaces(std::string_view& rest) {
  while (const std::size_t size = space_size(rest)) take(rest, size);
}

std::size_t end_of_word(std::string_view text, std::size_t at) {
  while (at < text.size() && is_in_word(text[at]) && space_size(text.substr(at)) == 0) ++at;
  return at;
}

// With both quotes. Zero if it does not close.
std::size_t quoted_size(std::string_view text) {
  for (std::size_t at = text.find(text[0], 1); at != std::string_view::npos; at = text.find(text[0], at + 2)) {
    if (at + 1 == text.size() || text[at + 1] != text[0]) return at + 1;
  }
  return 0;
}

// Comments nest. Zero if it does not close.
std::size_t comment_size(std::string_view text) {
  for (std::size_t at = 0, depth = 0; at < text.size();) {
    const std::string_view pair = text.substr(at, 2);
    at += pair == "/*" || pair == "*/" ? 2 : 1;
    if (pair == "/*") ++depth;
    if (pair == "*/" && --depth == 0) return at;
  }
  return 0;
}

// Spaces and comments, up to one that does not close.
void skip_blanks(std::string_view& rest) {
  for (std::size_t before = SIZE_MAX; std::exchange(before, rest.size()) != rest.size();) {
    skip_spaces(rest);
    if (rest.starts_with("--")) take(rest, rest.find_first_of("\r\n"));
    if (rest.starts_with("/*")) take(rest, comment_size(rest));
  }
}

bool takes(std::string_view& rest, char sign) {
  skip_blanks(rest);
  return rest.starts_with(sign) && !take(rest, 1).empty();
}

bool takes_null(std::string_view& rest) {
  skip_blanks(rest);
  const std::string_view word = rest.substr(0, end_of_word(rest, 0));
  return absl::EqualsIgnoreCase({word.data(), word.size()}, "null") && !take(rest, word.size()).empty();
}

// Zero if the text starts with no number.
std::size_t number_size(std::string_view text) {
  std::size_t end = end_of_run(text, 0, is_digit);
  if (end < text.size() && text[end] == '.') end = end_of_run(text, end + 1, is_digit);
  if (end == 0 || (end == 1 && text[0] == '.')) return 0;
  if (end + 1 >= text.size() || (text[end] != 'e' && text[end] != 'E')) return end;
  const std::size_t exponent = end + (text[end + 1] == '+' || text[end + 1] == '-' ? 2 : 1);
  const std::size_t after = end_of_run(text, exponent, is_digit);
  return after > exponent ? after : end;
}

bool starts_escaped(std::string_view text) { return text.starts_with("e'") || text.starts_with("E'"); }

// As in E'one\ntwo'.
std::optional<Literal> take_escaped(std::string_view& rest) {
  std::string in_c;
  for (std::size_t at = 2; at < rest.size(); ++at) {
    const char next = at + 1 < rest.size() ? rest[at + 1] : ' ';
    if (rest[at] == '\'' && next != '\'') {
      Literal literal{true};
      if (!absl::CUnescape(in_c, &literal.text) || !simdjson::validate_utf8(literal.text)) break;
      take(rest, at + 1);
      return literal;
    }
    if (rest[at] == '\\' && std::string_view("bfnrt01234567xuU\\").contains(next)) in_c += '\\';
    if (rest[at] == '\\' || rest[at] == '\'') ++at;
    in_c += rest.substr(at, 1);
  }
  return std::nullopt;
}

// The $tag$ that the text starts with, or nothing.
std::string_view dollar_tag(std::string_view text) {
  const std::size_t end = end_of_word(text, 1);
  return text.starts_with('$') && end < text.size() && text[end] == '$' && !is_digit(text[1]) ? text.substr(0, end + 1)
                                                                                              : "";
}

bool starts_string(std::string_view text) {
  return text.starts_with('\'') || starts_escaped(text) || !dollar_tag(text).empty();
}

std::optional<Literal> take_literal(std::string_view& rest) {
  if (starts_escaped(rest)) return take_escaped(rest);
  if (const std::string_view tag = dollar_tag(rest); !tag.empty()) {
    const std::size_t end = rest.find(tag, tag.size());
    if (end == std::string_view::npos) return std::nullopt;
    return Literal{true, std::string(take(rest, end + tag.size()).substr(tag.size(), end - tag.size()))};
  }
  if (!rest.starts_with('\'')) {
    const std::size_t size = number_size(rest);
    if (size == 0 || end_of_word(rest, size) != size) return std::nullopt;
    return Literal{false, std::string(take(rest, size))};
  }
  const std::string_view quoted = take(rest, quoted_size(rest));
  if (quoted.empty()) return std::nullopt;
  Literal literal{true};
  for (std::size_t at = 1; at + 1 < quoted.size(); at += quoted[at] == '\'' ? 2 : 1) literal.text += quoted[at];
  return literal;
}

bool starts_given(std::string_view text) { return text.size() > 1 && text[0] == '$' && is_digit(text[1]); }

std::span<const Literal> literals_in(const Parameter& given) {
  if (const auto* const list = std::get_if<std::vector<Literal>>(&given)) return *list;
  const auto* const one = std::get_if<Literal>(&given);
  return {one, one != nullptr ? 1U : 0U};
}

bool is_exact(Oid type) {
  return contains(std::array{oid::kInt2, oid::kInt4, oid::kInt8, oid::kOid, oid::kNumeric}, type);
}

// A string may still stand for any type, as a quoted constant does.
std::string cast_to(Oid type) {
  if (const PgType* const element = find_element_type(type)) {
    const std::string cast = cast_to(element->oid);
    return cast.empty() ? cast : cast + "[]";
  }
  const PgType* const known = find_pg_type(type == oid::kFloat4 ? oid::kFloat8 : type);
  const bool is_cast = known != nullptr && (is_exact(type) || std::string_view("BDT").contains(known->category) ||
                                            known->oid == oid::kFloat8);
  return std::string(is_cast ? known->name : "");
}

// As in date '2026-01-31'. It gives the cast that means the same.
std::string take_type_before(std::string_view& rest) {
  static const re2::LazyRE2 kType{R"((?i)(date|timestamptz|time|timestamp(?: with(?:out)? time zone)?)\s+')"};
  re2::StringPiece ahead = rest;
  std::string type;
  if (rest.empty() || !absl::ascii_isalpha(rest[0]) || !re2::RE2::Consume(&ahead, *kType, &type)) return "";
  take(rest, rest.size() - ahead.size() - 1);
  return "::" + type;
}

std::string_view take_casts(std::string_view& rest) {
  static const re2::LazyRE2 kCasts{
      R"((?i)(?:::\w+(?: precision| varying)?(?:\(\d+(?:, ?\d+)?\))?(?: with(?:out)? time zone)?){1,4})"};
  re2::StringPiece ahead = rest;
  return take(rest, rest.starts_with(':') && re2::RE2::Consume(&ahead, *kCasts) ? rest.size() - ahead.size() : 0);
}

bool ends_with_array_test(std::string_view shape) {
  static const re2::LazyRE2 kTest{R"((?i)\b(any|all|some) ?\( ?array ?\[$)"};
  return re2::RE2::PartialMatch(shape.substr(shape.size() - std::min<std::size_t>(shape.size(), 16)), *kTest);
}

}  // namespace

std::string without_exponent(std::string_view number) {
  static const re2::LazyRE2 kNumber{R"(([+-]?)(\d*)\.?(\d*)[eE]([+-]?\d{1,3}))"};
  std::string sign;
  std::string whole;
  std::string rest;
  int exponent = 0;
  if (!re2::RE2::FullMatch(number, *kNumber, &sign, &whole, &rest, &exponent) || (whole + rest).empty())
    return std::string(number);
  const std::ptrdiff_t point = std::ssize(whole) + exponent;
  std::string digits = std::string(std::max<std::ptrdiff_t>(-point, 0), '0') + whole + rest;
  if (point >= std::ssize(digits)) return sign + digits.append(point - digits.size(), '0');
  return sign + digits.insert(std::max<std::ptrdiff_t>(point, 0), ".");
}

std::uint32_t parameter_of(const Literal& literal) {
  std::uint32_t number = 0;
  return literal.text.starts_with(kPlaceholder) && absl::SimpleAtoi(literal.text.substr(1), &number) ? number : 0;
}

Result<Lifted> Lifted::from(std::string_view sql, Parameters given) {
  if (!simdjson::validate_utf8(sql)) return bad_sql("it is not UTF-8");
  Lifted lifted;
  lifted.given_ = given;
  while (!sql.empty()) {
    TH_TRY(lifted.take_token(sql));
    if (lifted.shape_.size() > kMostShapeBytes)
      return bad_sql("it is too long: without its constants, it may have {} bytes", kMostShapeBytes);
  }
  if (lifted.shape_.contains('\0')) return bad_sql("it has a zero byte outside a string");
  lifted.given_ = {};
  return lifted;
}

std::span<const Literal> Lifted::literals_of(std::uint32_t parameter) const {
  if (parameter == 0 || parameter >= ends_.size()) return {};
  return std::span(literals_).subspan(ends_[parameter - 1], ends_[parameter] - ends_[parameter - 1]);
}

std::string Lifted::shape_with_stand_ins() const {
  std::string text = shape_;
  for (std::size_t number = long_names_.size(); number-- > 0;)
    text.replace(long_names_[number].start, long_names_[number].size, fmt::format(R"( "{}" )", stand_in(number)));
  return text;
}

std::optional<std::string> Lifted::name_behind(std::string_view parsed) const {
  for (std::size_t number = 0; parsed.size() == kMostParsedNameBytes && number < long_names_.size(); ++number) {
    const auto [start, size] = long_names_[number];
    if (parsed == stand_in(number)) return name_of(std::string_view(shape_).substr(start, size));
  }
  return std::nullopt;
}

std::string Lifted::as_written(const std::string& alias) const {
  const std::string* found = nullptr;
  for (const std::string& written : aliases_) {
    if (name_of(written) != alias) continue;
    if (written.starts_with('"') || (found != nullptr && *found != written)) return alias;
    found = &written;
  }
  return found != nullptr ? *found : alias;
}

Result<> Lifted::add_name(std::string_view written, bool is_alias) {
  if (is_alias) aliases_.emplace_back(written);
  if (written.size() >= kMostParsedNameBytes) {
    if (absl::EndsWithIgnoreCase(shape_, "u&")) return unsupported("a long name with escapes");
    long_names_.push_back({shape_.size(), written.size()});
  }
  shape_ += written;
  return {};
}

Result<> Lifted::take_token(std::string_view& rest) {
  const std::size_t before = rest.size();
  skip_blanks(rest);
  if (rest.starts_with("/*")) return bad_sql("a comment does not close");
  if (rest.size() != before) {
    if (!shape_.ends_with(' ')) shape_ += ' ';
    return {};
  }
  if (has_ended_) return bad_sql("give one SELECT, and nothing after its semicolon");
  has_ended_ = rest[0] == ';';
  const bool may_open_list = std::exchange(follows_in_, false);
  const bool is_alias = std::exchange(follows_as_, false);
  if (starts_string(rest) || number_size(rest) != 0) {
    if (rest[0] == '\'' && absl::EndsWithIgnoreCase(shape_, "u&")) return unsupported("a string with U& before it");
    std::optional<Literal> literal = take_literal(rest);
    if (!literal)
      return bad_sql("{} at {}", starts_string(rest) ? "a string does not close, or has a bad escape," : "no number",
                     quoted_text(rest));
    literals_.push_back(*std::move(literal));
    end_parameter();
  } else if (rest[0] == '"') {
    if (quoted_size(rest) == 0) return bad_sql("a name in double quotes does not close");
    TH_TRY(add_name(take(rest, quoted_size(rest)), is_alias));
  } else if (starts_given(rest)) {
    TH_TRY(take_given(rest));
  } else if (rest[0] == '$' || rest[0] == '?') {
    return unsupported(fmt::format("a {} that is not a parameter such as $1", rest[0]));
  } else if (is_in_word(rest[0])) {
    const std::string_view word = take(rest, end_of_word(rest, 0));
    follows_in_ = absl::EqualsIgnoreCase({word.data(), word.size()}, "in");
    follows_as_ = absl::EqualsIgnoreCase({word.data(), word.size()}, "as");
    // After the keyword the grammar takes no parameter as a size, but after the name it does.
    const std::string name = rest.starts_with('(') ? name_of(word) : "";
    const std::string sized = name == "varchar" || name == "timestamp" ? '"' + name + '"' : "";
    // The type of a cast is no alias.
    TH_TRY(add_name(sized.empty() ? word : sized, is_alias && !rest.starts_with(')') && !rest.starts_with('(')));
  } else {
    shape_ += take(rest, 1);
    if (may_open_list && shape_.back() == '(') return take_list(rest, ')');
    if (shape_.back() == '[' && ends_with_array_test(shape_)) return take_list(rest, ']');
  }
  return {};
}

Result<Lifted::Given> Lifted::find_given(std::string_view& rest) {
  const std::string_view name = take(rest, end_of_run(rest, 1, is_digit));
  std::size_t number = 0;
  if (!absl::SimpleAtoi({name.data() + 1, name.size() - 1}, &number) || number == 0 ||
      number > (given_.are_unknown ? kMostParameters : given_.values.size()))
    return bad_sql("the parameter {} has no value, as \"params\" has {}", quoted_text(name), given_.values.size());
  uses_.resize(std::max(uses_.size(), number));
  ++uses_[number - 1];
  const Oid type = number <= given_.types.size() ? given_.types[number - 1] : 0;
  if (given_.are_unknown && (type != 0 || number > given_.values.size()))
    return Given{Literal{true, fmt::format("{}{}", kPlaceholder, type != 0 ? kSomeValue : number)}, cast_to(type)};
  for (const Literal& literal : literals_in(given_.values[number - 1])) {
    if (!simdjson::validate_utf8(literal.text)) return bad_sql("the parameter {} is not UTF-8", name);
    given_bytes_ += literal.text.size() + 8;
  }
  if (given_bytes_ > kMostGivenBytes) return bad_sql("it is too long, with its parameters written out");
  Given given{given_.values[number - 1], cast_to(type)};
  // A cast would round 1.5 to an integer.
  if (auto* const number_given = std::get_if<Literal>(&given.value); number_given != nullptr && is_exact(type)) {
    *number_given = {false, without_exponent(trimmed(number_given->text))};
    given.cast = "";
  }
  auto* const list = std::get_if<std::vector<Literal>>(&given.value);
  if (const PgType* const element = find_element_type(type); element != nullptr && is_exact(element->oid)) {
    const bool has_numbers = list != nullptr && !list->empty();
    if (has_numbers || (element->oid == oid::kNumeric && std::holds_alternative<Literal>(given.value))) given.cast = "";
    if (!has_numbers) return given;
    for (Literal& item : *list) item.text = without_exponent(item.text);
  }
  return given;
}

Result<> Lifted::take_given(std::string_view& rest) {
  const auto [value, cast] = TH_TRY(find_given(rest));
  if (!cast.empty()) shape_ += " (";
  if (std::holds_alternative<std::monostate>(value)) {
    shape_ += " null ";
  } else if (const bool* const truth = std::get_if<bool>(&value)) {
    shape_ += *truth ? " true " : " false ";
  } else {
    if (std::holds_alternative<std::vector<Literal>>(value)) arrays_.push_back(ends_.size());
    given_as_such_.push_back(ends_.size());
    std::ranges::copy(literals_in(value), std::back_inserter(literals_));
    end_parameter();
  }
  if (!cast.empty()) fmt::format_to(std::back_inserter(shape_), "::{}) ", cast);
  return {};
}

// A time keeps the cast of its type, as a date is not read like one.
std::optional<Lifted::Item> Lifted::take_item(std::string_view& rest) {
  const bool is_negative = takes(rest, '-');
  std::string casts = take_type_before(rest);
  std::optional<Literal> literal;
  if (starts_given(rest) && !is_negative) {
    Given given = find_given(rest).value_or(Given());
    if (auto* const one = std::get_if<Literal>(&given.value)) literal = std::move(*one);
    if (given.cast.starts_with("time") || given.cast == "date") casts = "::" + given.cast;
  } else {
    literal = take_literal(rest);
  }
  if (!literal || (is_negative && literal->is_text)) return std::nullopt;
  if (is_negative) literal->text.insert(0, 1, '-');
  return Item{*std::move(literal), casts.append(take_casts(rest))};
}

// If only nulls and literals with the same casts follow up to the closing bracket, it takes them and that.
Result<> Lifted::take_list(std::string_view& rest, char end) {
  std::string_view ahead = rest;
  std::optional<std::string> casts;
  for (bool has_more = true, has_null = false; has_more;) {
    if (takes_null(ahead)) {
      has_null = true;
    } else {
      std::optional<Item> item = take_item(ahead);
      if (!item || casts.value_or(item->casts) != item->casts) break;
      casts = std::move(item->casts);
      literals_.push_back(std::move(item->literal));
    }
    has_more = takes(ahead, ',');
    if (has_more || !takes(ahead, end)) continue;
    rest = ahead;
    end_parameter();
    const std::string after = casts.value_or("") + (has_null ? ", null" : "") + end;
    for (std::string_view left = after; !left.empty();) TH_TRY(take_token(left));
    return {};
  }
  literals_.resize(ends_.back());
  return {};
}

void Lifted::end_parameter() {
  fmt::format_to(std::back_inserter(shape_), " ${} ", ends_.size());
  ends_.push_back(literals_.size());
}

}  // namespace th::query
