#pragma once

#include "query/run/arrays.h"
#include "query/run/calls.h"

namespace th::query {

// The part of Call that computes the functions of arrays, names, keys and bits. One thread.
class StructuredCall {
 public:
  StructuredCall(const Term& term, Type first)
      : term_(term), function_(static_cast<Function>(term.low.low)), first_(first) {}

  std::optional<Int128> operator()(const Call::Arguments& args, std::string& out);

 private:
  std::optional<Int128> of_array(const Call::Arguments& args, std::string& out);
  std::optional<Int128> of_list(const Call::Argument& key, std::string& out) const;
  std::string text_of(const Call::Argument& value) const;

  const Term& term_;
  const Function function_;
  const Type first_;
  std::string array_;  // The last that was read, as unnest asks for each of its elements.
  std::optional<Elements> elements_ = Elements();
};

}  // namespace th::query
