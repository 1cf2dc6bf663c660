#pragma once

#include <optional>

#include "base/result.h"

namespace th::pgwire {

struct Token {
  enum class Kind : std::uint8_t { end, word, quoted_name, string, number, parameter, sign, unclosed };

  Kind kind = Kind::end;
  std::string_view text;  // As it was written.

  // A keyword, which is given in lower case, or a sign.
  bool is(std::string_view wanted) const;
  bool is_name() const { return kind == Kind::word || kind == Kind::quoted_name; }
  // A word in lower case, and a name or a string without its quotes and escapes.
  std::string meaning() const;
};

// Cuts SQL as PostgreSQL does, far enough to find where statements end and to read those of the session. Safe on any
// bytes.
class Tokens {
 public:
  explicit Tokens(std::string_view sql) : rest_(sql) { next(); }

  const Token& peek() const { return ahead_; }
  Token next();
  // These take the words only if all are there.
  bool take(std::string_view word) { return take({word}); }
  bool take(std::initializer_list<std::string_view> words);
  bool is_over() const { return ahead_.kind == Token::Kind::end; }
  // From the next token on.
  std::string_view rest() const { return {ahead_.text.begin(), rest_.end()}; }

 private:
  Token ahead_;
  std::string_view rest_;
};

struct StatementText {
  std::string_view sql;          // Without its semicolon.
  std::uint32_t parameters = 0;  // The highest $n.
};

// Whether it has no statement.
bool is_blank(std::string_view script);
// Removes the first statement that is not empty from `script`.
std::optional<StatementText> take_statement(std::string_view& script);

}  // namespace th::pgwire
