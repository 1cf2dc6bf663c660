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
  void forget_texts() { reader_ = ElementReader(array_ = {}); }
  // Of the two arrays of Function::has_elements, the one whose elements are put into a set.
  std::size_t sought_of(const Call::Arguments& args) const;

 private:
  std::optional<Int128> of_array(const Call::Arguments& args, std::string& out);
  std::optional<Int128> at_place(const Call::Arguments& args, std::string& out);
  std::optional<Int128> has_sought(const Call::Arguments& args) const;
  std::optional<Int128> of_list(const Call::Argument& key, std::string& out) const;
  std::string text_of(const Call::Argument& value) const;

  const Term& term_;
  const Function function_;
  const Type first_;
  // Where the last subscript has left off, as unnest asks for each element in turn.
  std::string_view array_;
  ElementReader reader_;
};

}  // namespace th::query
