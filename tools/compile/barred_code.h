#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "call_graph.h"

namespace th {

// Makes *barred* copies of the functions that wasm2c has written: each write passes runtime/barrier.h, each call goes
// to another copy, and the imports are those of runtime/turn_imports.h.
//
// wasm2c writes one instruction a line, and reaches all state through `instance`. So a line that lacks that word is
// copied, and one that has it must be of a known form, or the module is not compiled. No text comes from the module.
class BarredCode {
 public:
  // `need_turn` are the functions that may read cells or emit.
  BarredCode(std::string_view source, CallGraph::Functions need_turn);
  BarredCode(const BarredCode&) = delete;
  BarredCode& operator=(const BarredCode&) = delete;

  // Of th_barred_f<function>.
  std::string declaration(wabt::Index function) const;
  Result<std::string> definition(wabt::Index function);
  // Of th_turn_f<function>, which takes and returns nothing and is inlined into its loop.
  Result<std::string> turn_definition(wabt::Index function);

  // Roughly, in instructions.
  std::size_t size(wabt::Index function) const { return std::ranges::count(functions_.at(function).body, '\n'); }
  // The members of the instance that the definitions so far assign to.
  const std::set<std::string>& set_globals() const { return set_globals_; }

 private:
  struct Function {
    std::string_view head;  // Up to the parenthesis that ends its parameters.
    std::string_view body;
  };

  Result<std::string> bar_body(wabt::Index function, bool in_loop);
  Result<std::string> bar_statement(std::string_view statement, bool in_loop);

  const std::string source_;
  std::map<wabt::Index, Function> functions_;  // Views of `source_`.
  CallGraph::Functions need_turn_;
  std::set<std::string> set_globals_;
};

}  // namespace th
