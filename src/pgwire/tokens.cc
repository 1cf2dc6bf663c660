#include "pgwire/tokens.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <charconv>

namespace th::pgwire {
namespace {

using Kind = Token::Kind;
constexpr std::size_t kNever = std::string_view::npos;

bool is_digit(char each) { return each >= '0' && each <= '9'; }
bool is_space(char each) { return absl::ascii_isspace(static_cast<unsigned char>(each)); }
bool is_in_tag(char each) { return absl::ascii_isalnum(static_cast<unsigned char>(each)) || each == '_' || each < 0; }
bool is_in_word(char each) { return is_in_tag(each) || each == '$'; }
bool is_in_number(char each) { return is_digit(each) || each == '.'; }

std::size_t end_of_run(std::string_view text, std::size_t at, bool (*test)(char)) {
  while (at < text.size() && test(text[at])) ++at;
  return at;
}

std::size_t end_of_comment(std::string_view text) {
  for (std::size_t at = 0, depth = 0; at < text.size();) {
    const std::string_view pair = text.substr(at, 2);
    at += pair == "/*" || pair == "*/" ? 2 : 1;
    if (pair == "/*") ++depth;
    if (pair == "*/" && --depth == 0) return at;
  }
  return kNever;
}

// The quote opens at `start`.
std::size_t end_of_quote(std::string_view text, std::size_t start, bool has_escapes) {
  const char quote = text[start];
  for (std::size_t at = start + 1; at < text.size(); ++at) {
    const bool is_doubled = text[at] == quote && at + 1 < text.size() && text[at + 1] == quote;
    if (is_doubled || (has_escapes && text[at] == '\\')) {
      ++at;
    } else if (text[at] == quote) {
      return at + 1;
    }
  }
  return kNever;
}

// The kind and the size of the token with which the text starts.
std::pair<Kind, std::size_t> measure(std::string_view text) {
  if (text.empty()) return {Kind::end, 0};
  if (text.starts_with("/*")) return {Kind::unclosed, kNever};
  if (text[0] == '"') return {Kind::quoted_name, end_of_quote(text, 0, false)};
  if (text[0] == '\'') return {Kind::string, end_of_quote(text, 0, false)};
  if (text.starts_with("E'") || text.starts_with("e'")) return {Kind::string, end_of_quote(text, 1, true)};
  if (is_digit(text[0])) return {Kind::number, end_of_run(text, 0, is_in_number)};
  if (is_in_tag(text[0])) return {Kind::word, end_of_run(text, 0, is_in_word)};
  if (text[0] != '$') return {Kind::sign, 1};
  if (const std::size_t end = end_of_run(text, 1, is_digit); end > 1) return {Kind::parameter, end};
  const std::string_view tag = text.substr(0, end_of_run(text, 1, is_in_tag) + 1);
  if (tag.size() < 2 || !tag.ends_with('$')) return {Kind::sign, 1};
  const std::size_t close = text.find(tag, tag.size());
  return {Kind::string, close == kNever ? kNever : close + tag.size()};
}

std::string without_quotes(std::string_view text, bool has_escapes) {
  std::string plain;
  for (std::size_t at = 1; at + 1 < text.size(); ++at) {
    if (has_escapes && text[at] == '\\') {
      plain += text[at++];
    } else if (text[at] == text[0]) {
      ++at;
    }
    plain += text[at];
  }
  std::string unescaped;
  return has_escapes && absl::CUnescape(plain, &unescaped) ? unescaped : plain;
}

Tokens after_semicolons(std::string_view script) {
  Tokens tokens(script);
  while (tokens.peek().is(";")) tokens.next();
  return tokens;
}

}  // namespace

bool Token::is(std::string_view wanted) const {
  const auto lower = [](char each) { return absl::ascii_tolower(static_cast<unsigned char>(each)); };
  return (kind == Kind::word || kind == Kind::sign) && std::ranges::equal(text, wanted, {}, lower);
}

std::string Token::meaning() const {
  if (kind == Kind::word) return absl::AsciiStrToLower(std::string(text));
  if (kind != Kind::string && kind != Kind::quoted_name) return std::string(text);
  if (text[0] == '"' || text[0] == '\'') return without_quotes(text, false);
  if (text[0] != '$') return without_quotes(text.substr(1), true);
  const std::size_t tag = text.find('$', 1) + 1;
  return std::string(text.substr(tag, text.size() - 2 * tag));
}

Token Tokens::next() {
  for (std::size_t blank = 1; blank != 0; rest_.remove_prefix(blank)) {
    blank = end_of_run(rest_, 0, is_space);
    if (rest_.starts_with("--")) blank = std::min(rest_.find_first_of("\r\n"), rest_.size());
    if (rest_.starts_with("/*") && (blank = end_of_comment(rest_)) == kNever) break;
  }
  const auto [kind, size] = measure(rest_);
  const Token token{size == kNever ? Kind::unclosed : kind, rest_.substr(0, size)};
  rest_.remove_prefix(token.text.size());
  return std::exchange(ahead_, token);
}

bool Tokens::take(std::initializer_list<std::string_view> words) {
  Tokens after = *this;
  for (const std::string_view word : words) {
    if (!after.peek().is(word)) return false;
    after.next();
  }
  *this = after;
  return true;
}

bool is_blank(std::string_view script) { return after_semicolons(script).is_over(); }

std::optional<StatementText> take_statement(std::string_view& script) {
  Tokens tokens = after_semicolons(script);
  script = tokens.rest();
  if (tokens.is_over()) return std::nullopt;
  StatementText statement;
  while (!tokens.is_over() && !tokens.peek().is(";")) {
    const Token token = tokens.next();
    statement.sql = {script.begin(), token.text.end()};
    if (token.kind != Kind::parameter) continue;
    std::uint32_t number = UINT32_MAX;  // It stays so if it is too large.
    std::from_chars(token.text.data() + 1, token.text.data() + token.text.size(), number);
    statement.parameters = std::max(statement.parameters, number);
  }
  script = tokens.rest();
  return statement;
}

}  // namespace th::pgwire
