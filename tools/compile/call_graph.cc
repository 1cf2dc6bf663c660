#include "call_graph.h"

#include <wabt/cast.h>

#include <algorithm>

namespace th {

Result<CallGraph> CallGraph::of(const wabt::Module& module) {
  CallGraph graph(module);
  TH_TRY(graph.fill_table());
  for (const auto& [index, function] : graph.table_)
    graph.link(graph.node_of(module.funcs[function]->decl.sig), function);
  for (wabt::Index index = module.num_func_imports; index < module.funcs.size(); ++index) {
    graph.link_calls(index, module.funcs[index]->exprs);
  }
  return graph;
}

Result<> CallGraph::fill_table() {
  const auto computed = fail(Code::bad_request, "unsupported_module", "a service's table must be filled by constants");
  for (const wabt::ElemSegment* segment : module_->elem_segments) {
    if (segment->kind != wabt::SegmentKind::Active) continue;
    if (segment->offset.size() != 1 || segment->offset.front().type() != wabt::ExprType::Const) return computed;
    std::uint32_t index = wabt::cast<wabt::ConstExpr>(&segment->offset.front())->const_.u32();
    for (const wabt::ExprList& element : segment->elem_exprs) {
      if (element.size() != 1) return computed;
      if (const auto* function = wabt::dyn_cast<wabt::RefFuncExpr>(&element.front())) {
        table_[index++] = module_->GetFuncIndex(function->var);
      } else if (element.front().type() == wabt::ExprType::RefNull) {
        table_.erase(index++);
      } else {
        return computed;
      }
    }
  }
  // A segment that reaches past the table traps as the module starts.
  if (!table_.empty())
    table_.erase(table_.lower_bound(static_cast<std::uint32_t>(module_->tables[0]->elem_limits.initial)), table_.end());
  return {};
}

wabt::Index CallGraph::node_of(const wabt::FuncSignature& signature) {
  std::string text;
  for (const wabt::Type type : signature.param_types) text += type.GetName() + ',';
  for (const wabt::Type type : signature.result_types) text += type.GetName() + ';';
  return signatures_.emplace(text, module_->funcs.size() + signatures_.size()).first->second;
}

void CallGraph::link(wabt::Index caller, wabt::Index callee) {
  callees_[caller].insert(callee);
  callers_[callee].insert(caller);
}

void CallGraph::link_calls(wabt::Index caller, const wabt::ExprList& body) {
  for (const wabt::Expr& expr : body) {
    if (const auto* call = wabt::dyn_cast<wabt::CallExpr>(&expr)) {
      link(caller, module_->GetFuncIndex(call->var));
    } else if (const auto* indirect = wabt::dyn_cast<wabt::CallIndirectExpr>(&expr)) {
      link(caller, node_of(indirect->decl.sig));
    } else if (const auto* block = wabt::dyn_cast<wabt::BlockExpr>(&expr)) {
      link_calls(caller, block->block.exprs);
    } else if (const auto* loop = wabt::dyn_cast<wabt::LoopExpr>(&expr)) {
      link_calls(caller, loop->block.exprs);
    } else if (const auto* choice = wabt::dyn_cast<wabt::IfExpr>(&expr)) {
      link_calls(caller, choice->true_.exprs);
      link_calls(caller, choice->false_);
    }
  }
}

CallGraph::Functions CallGraph::imports_named(std::string_view name) const {
  Functions found;
  // Only functions are imported.
  for (wabt::Index index = 0; index < module_->num_func_imports; ++index) {
    if (module_->imports[index]->field_name == name) found.insert(index);
  }
  return found;
}

bool CallGraph::calls_directly(wabt::Index caller, const Functions& callees) const {
  const auto called = callees_.find(caller);
  return called != callees_.end() &&
         std::ranges::any_of(callees, [&](wabt::Index callee) { return called->second.contains(callee); });
}

CallGraph::Functions CallGraph::follow(const Edges& edges, const Functions& starts) const {
  Functions reached;
  for (std::vector<wabt::Index> open(starts.begin(), starts.end()); !open.empty();) {
    const auto next = edges.find(open.back());
    open.pop_back();
    if (next == edges.end()) continue;
    for (const wabt::Index node : next->second) {
      if (reached.insert(node).second) open.push_back(node);
    }
  }
  reached.erase(reached.lower_bound(static_cast<wabt::Index>(module_->funcs.size())), reached.end());
  return reached;
}

}  // namespace th
