#pragma once

#include <wabt/ir.h>

#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace th {

// Which functions of a valid module may call which. An indirect call may reach any function of its type in the table,
// which no instruction changes.
class CallGraph {
 public:
  using Functions = std::set<wabt::Index>;

  // The module outlives the graph.
  static Result<CallGraph> of(const wabt::Module& module);

  // The function at each index of the table that has one.
  const std::map<std::uint32_t, wabt::Index>& table() const { return table_; }
  Functions imports_named(std::string_view name) const;
  bool calls_directly(wabt::Index caller, const Functions& callees) const;
  // Both follow one call or more, so they hold one of the given functions only if it is reached from one.
  Functions reached_from(const Functions& callers) const { return follow(callees_, callers); }
  Functions reaching(const Functions& callees) const { return follow(callers_, callees); }

 private:
  // The nodes are the functions, and then one for each signature, which calls all of the table that have it.
  using Edges = std::map<wabt::Index, Functions>;

  explicit CallGraph(const wabt::Module& module) : module_(&module) {}
  Result<> fill_table();
  wabt::Index node_of(const wabt::FuncSignature& signature);
  void link(wabt::Index caller, wabt::Index callee);
  void link_calls(wabt::Index caller, const wabt::ExprList& body);
  Functions follow(const Edges& edges, const Functions& starts) const;

  const wabt::Module* module_;
  std::map<std::uint32_t, wabt::Index> table_;
  std::map<std::string, wabt::Index> signatures_;
  Edges callees_;
  Edges callers_;
};

}  // namespace th
