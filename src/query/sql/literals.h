#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "base/result.h"
#include "query/postgres/types.h"

namespace th::query {

struct Literal {
  bool is_text = false;
  std::string text;  // A string's content, or a number as it was written.
};

// What $1 stands for: null, a boolean, a literal, or the list of `= ANY($1)`.
using Parameter = std::variant<std::monostate, bool, Literal, std::vector<Literal>>;

// In the place of the number of a parameter: one whose type is known, or any other value that is not.
inline constexpr std::uint32_t kSomeValue = UINT32_MAX;

struct Parameters {
  std::span<const Parameter> values;
  std::span<const Oid> types;  // Zero, or none, leaves it to the parameter's place.
  // The statement is only described, so each becomes a placeholder, unless it has a value and no type.
  bool are_unknown = false;
};

// The digits of a number such as 1E-8. Any other text stays as it is.
std::string without_exponent(std::string_view number);

// The number of the parameter that a literal is the placeholder of, or zero.
std::uint32_t parameter_of(const Literal& literal);

// A statement with its constants taken out, and its comments dropped. `a > 5 and b in (1, -2)` has the shape
// `a > $1 and b in ( $2 )`, and its second parameter stands for two literals.
//
// So statements that differ only in constants are parsed once, a list of any length is one node, and a bound on the
// shape's size bounds the parser's time and stack.
class Lifted {
 public:
  static constexpr std::size_t kMostShapeBytes = 8192;

  // Each $1 becomes the constant that it stands for. Safe on any bytes.
  static Result<Lifted> from(std::string_view sql, Parameters given = {});

  const std::string& shape() const { return shape_; }
  // The parser cuts names to 63 bytes, so it gets the shape with a stand-in for each name of that size or more.
  std::string shape_with_stand_ins() const;
  // The name that a string of the parser's stands for, if it is a stand-in.
  std::optional<std::string> name_behind(std::string_view parsed) const;
  // The parser gives a name after AS in lower case. This is its case in the statement, if it has only one there.
  std::string as_written(const std::string& alias) const;
  // Parameters count from 1.
  std::span<const Literal> literals_of(std::uint32_t parameter) const;
  bool is_array(std::uint32_t parameter) const { return std::ranges::binary_search(arrays_, parameter); }
  // Whether it was written as a parameter.
  bool is_given(std::uint32_t parameter) const { return std::ranges::binary_search(given_as_such_, parameter); }
  // Of those that were written: how often each is, up to the highest.
  std::span<const std::uint32_t> uses() const { return uses_; }

 private:
  struct Given {
    Parameter value;
    std::string cast;
  };
  // Of a list.
  struct Item {
    Literal literal;
    std::string casts;  // As they would follow it.
  };

  Result<> take_token(std::string_view& rest);
  Result<> take_list(std::string_view& rest, char end);
  Result<> take_given(std::string_view& rest);
  Result<Given> find_given(std::string_view& rest);
  std::optional<Item> take_item(std::string_view& rest);
  void end_parameter();
  Result<> add_name(std::string_view written, bool is_alias);

  struct LongName {
    std::size_t start = 0;  // In the shape.
    std::size_t size = 0;
  };

  Parameters given_;  // Only within from().
  std::vector<std::uint32_t> uses_;
  std::vector<std::uint32_t> given_as_such_;
  std::size_t given_bytes_ = 0;  // Of all their uses.
  std::string shape_;
  std::vector<LongName> long_names_;
  std::vector<Literal> literals_;
  std::vector<std::uint32_t> arrays_;  // The parameters that were given as lists.
  std::vector<std::size_t> ends_{0};
  std::vector<std::string> aliases_;
  bool follows_in_ = false;
  bool follows_as_ = false;
  bool has_ended_ = false;
};

}  // namespace th::query
