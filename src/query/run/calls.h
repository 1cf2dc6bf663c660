#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/level.h"
#include "query/run/zones.h"

namespace re2 {
class RE2;
}

namespace th::query {

// What an Op::call computes. Plans name them by number.
enum class Function : std::uint8_t {
  // Of times.
  to_local,  // By the Transitions in `list`.
  from_local,
  add_months,
  make_date,
  format_time,  // By the TimeFormat in `list` and `texts`.
  // Of any type.
  to_text,    // With `high` 1, a time ends with its offset, by the Transitions in `list` if there are any.
  from_text,  // To the term's type. From level 4 by the Transitions in `list`, or with `high` 1 an interval's days.
  whole_quotient,  // Of two cells, towards zero.
  hash,            // Of a cell, with a seed.
  bucket,          // The least value of a cell's bucket in a group. `list` has the Buckets.
  // Of floats.
  covariance,    // See covariance_of(). `high` is 1 for a sample.
  product_rest,  // What rounding takes from the product.
  round_even,    // To an integer.
  sqrt,
  cbrt,
  exp,
  ln,
  log10,
  log2,
  power,
  sin,
  cos,
  tan,
  asin,
  acos,
  atan2,
  // Of strings.
  length,
  octet_length,
  strpos,
  starts_with,
  ends_with,
  code_point,  // Of the first character, or zero.
  is_like,     // With a pattern and its escape, which may be empty.
  matches,  // These three have a regular expression as their first text. The second may name a group that must match.
  regexp_extract,
  regexp_replace,  // By its second text. With `high` 1, every match.
  upper,
  lower,
  reverse,
  initcap,
  character,      // Of a code point.
  format_number,  // Whose text has the digits that the pattern has after its point.
  concat,
  substring,
  left,
  right,
  ltrim,
  rtrim,
  split_part,
  replace,
  lpad,
  rpad,
  repeat,
  // The rest are in structured_calls.h. Places in arrays count from 1.
  relabel,     // The same text as the term's type.
  to_element,  // As an array has it.
  to_array,    // With its elements cast, from level 4 by the Transitions in `list`.
  array_size,
  has_element,  // One that is not null.
  element,
  find_element,  // Its place, or else 0, or -1 if the array has a null. With `high` 1, it seeks a null.
  join_elements,
  concat_arrays,
  slice,
  has_elements,  // Whether it has all those of the second, or with `high` 1 any. A null equals none.
  split_to_array,
  label,         // The one of `texts` whose key in `list` this is. Those ascend.
  key_of_label,  //
  look_up,       // `list` has ascending keys, and then a value for each. Any other key has the least of 64 bits.
  sort_key,      // Without a space or a tilde. It sorts as the value does, or with `high` 1 the other way.
  quote_ident,
  parse_ident,
  to_json,
  bit_and,
  bit_or,
  md5,
  translate,
  to_float4,
  // No plan has the rest before level 4. The first three are in packing_step.h.
  pack_quotient,
  unpack_quotient,
  quotient_rest,  // What its float leaves out. With `high` 1, it is -1 if it has the usual denominator, and else 1.
  sum_of_floats,  // A packed sum of quotients. See append_sum_of_floats().
};

// A letter for each argument, and last one for the result: `s` is a string, `i` an integer, `f` a float, `b` a boolean,
// `t` a time, `d` a date, `*` any type, `n` any but a string, and `a` a text that stands for anything.
std::string_view signature_of(Function function);
// Nothing for the last three.
std::optional<Type> type_of_letter(char letter);

inline bool is_call(const Term& term, Function function) {
  return term.op == Op::call && term.low.low == std::to_underlying(function);
}

// Whether a Call can take the term, which may come from a peer.
bool is_sound_call(const Term& term, std::span<const Type> args);
// Names what is wrong with the regular expression of a call, if it has one, for hosts of that level.
Result<> check_expression(const Term& term, Level level = kPinningLevel);

class StructuredCall;

// Computes one Op::call, a value at a time. One thread.
class Call {
 public:
  struct Argument {
    Int128 cell = 0;
    std::string_view text;
  };
  using Arguments = std::array<Argument, 3>;

  // The term outlives it. `first` is the type of its first argument.
  Call(const Term& term, Type first);
  ~Call();

  // A string is appended to `out`, and gives zero. Nothing if the function cannot take these values.
  std::optional<Int128> operator()(const Arguments& args, std::string& out);
  // Those that every row of a percentile goes through also take a column at a time. They have a result for any cells.
  bool has_loop() const {
    return (function_ == Function::hash || function_ == Function::bucket) && first_.kind != Kind::text;
  }
  void run_loop(const std::int64_t* first, const std::int64_t* second, std::span<std::int64_t> out) const;
  // Before the texts that it has been given change or end.
  void forget_texts();
  // At most, in a Meter's units.
  std::uint64_t cost(const Arguments& args) const;

 private:
  std::optional<Int128> of_times(const Arguments& args, std::string& out);
  std::optional<Int128> of_any(const Arguments& args, std::string& out);
  std::optional<Int128> of_floats(const Arguments& args) const;
  Int128 measure(const Arguments& args) const;
  bool append_matched(std::string& out, std::string_view text) const;

  const Term& term_;
  const Function function_;
  const Type first_;
  ZoneConverter zone_;
  std::unique_ptr<StructuredCall> structured_;
  std::unique_ptr<const re2::RE2> expression_;
};

}  // namespace th::query
