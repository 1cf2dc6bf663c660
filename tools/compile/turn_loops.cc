#include "turn_loops.h"

#include <fmt/ranges.h>
#include <openssl/sha.h>

#include <array>

#include "barred_code.h"
#include "call_graph.h"
#include "module_rules.h"
#include "one_nan.h"
#include "row_trace.h"

namespace th {
namespace {

using Functions = CallGraph::Functions;

// The loop in lockstep is one more copy to compile. It saves a few cycles an emit, which a longer function would not
// feel.
constexpr std::size_t kMostLockstepInstructions = 2000;

Functions marked_by(std::string_view marker, const wabt::Module& module, const CallGraph& graph) {
  const Functions markers = graph.imports_named(marker);
  Functions marked;
  for (const auto& [index, function] : graph.table()) {
    const bool bare = module.funcs[function]->GetNumParams() == 0 && module.funcs[function]->GetNumResults() == 0;
    if (bare && graph.calls_directly(function, markers)) marked.insert(function);
  }
  return marked;
}

Functions imports_that_need_turn(const wabt::Module& module) {
  Functions imports;
  for (wabt::Index index = 0; index < module.num_func_imports; ++index) {
    if (use_of_import(module.imports[index]->field_name) == ImportUse::cells_and_emits) imports.insert(index);
  }
  return imports;
}

std::string settings(const wabt::Module& module, const BarredCode& code) {
  const bool has_stack =
      !module.globals.empty() && module.globals[0]->mutable_ && module.globals[0]->type == wabt::Type::I32;
  std::string text = fmt::format("#define TH_SET_STACK_POINTER(to) {}\n", has_stack ? "instance->w2c_g0 = (to)" : "");
  text += "#define TH_EACH_SET_GLOBAL(X)";
  for (const std::string& global : code.set_globals()) text += fmt::format(" X({})", global);
  return text + '\n';
}

std::string barred_table(const CallGraph& graph, const Functions& barred) {
  std::string text = "static const void* const th_barred_table[TH_TABLE_SIZE + 1] = {\n";
  for (const auto& [index, function] : graph.table()) {
    if (barred.contains(function)) text += fmt::format("[{}] = th_barred_f{},\n", index, function);
  }
  return text + "};\n";
}

std::string loop_list(const CallGraph& graph, const Functions& turns, const Functions& by_key) {
  std::string text = "__attribute__((visibility(\"protected\"))) const struct ThLoop tallyhost_loops[] = {\n";
  for (const auto& [index, function] : graph.table()) {
    if (!turns.contains(function)) continue;
    text += fmt::format("{{{}, {:d}, (void (*)(void*))th_loop_f{}}},\n", index, by_key.contains(function), function);
  }
  return text + "{0}};\n";
}

}  // namespace

Result<TurnLoops> write_turn_loops(const wabt::Module& module, std::string_view source) {
  const CallGraph graph = TH_TRY(CallGraph::of(module));
  const Functions by_key = marked_by("each_key", module, graph);
  Functions turns = marked_by("each_row", module, graph);
  turns.insert(by_key.begin(), by_key.end());
  Functions barred = graph.reached_from(turns);
  barred.erase(barred.begin(), barred.lower_bound(module.num_func_imports));

  BarredCode code(source, graph.reaching(imports_that_need_turn(module)));
  const Functions logging = graph.reaching(graph.imports_named("log"));
  TurnLoops loops;
  std::string text;
  for (const wabt::Index function : barred) text += code.declaration(function) + ";\n";
  text += barred_table(graph, barred);
  for (const wabt::Index function : barred) {
    text += TH_TRY(code.definition(function));
    loops.symbols.push_back({fmt::format("th_barred_f{}", function), function});
  }
  for (const wabt::Index function : turns) {
    text += TH_TRY(code.turn_definition(function));
    const bool tries_lockstep = code.size(function) <= kMostLockstepInstructions;
    // The straight loop may take a row only to abandon it, which would repeat that row's lines in the log.
    const bool may_be_straight = !by_key.contains(function) && tries_lockstep && !logging.contains(function);
    const std::string straight = may_be_straight ? fmt::format("th_straight_f{}", function) : "th_no_straight_loop";
    if (may_be_straight) {
      text += fmt::format("TH_STRAIGHT_LOOP({}, th_turn_f{})\n", straight, function);
      loops.symbols.push_back({straight, function});
    }
    text += by_key.contains(function) ? fmt::format("TH_KEY_LOOP(th_loop_f{0}, th_turn_f{0})\n", function)
                                      : fmt::format("TH_ROW_LOOP(th_loop_f{0}, th_turn_f{0}, {1}, {2})\n", function,
                                                    tries_lockstep, straight);
    loops.symbols.push_back({fmt::format("th_loop_f{}", function), function});
  }
  loops.source = fmt::format("{}#pragma clang section text = \"th_guest\"\n{}#pragma clang section text = \"\"\n{}",
                             settings(module, code), text, loop_list(graph, turns, by_key));
  return loops;
}

Result<> settle_nans(wabt::Module& module) {
  const CallGraph graph = TH_TRY(CallGraph::of(module));
  Functions functions = marked_by("each_row", module, graph);
  functions.merge(marked_by("each_key", module, graph));
  functions.merge(graph.reached_from(functions));
  for (const wabt::Index function : functions) compute_one_nan(*module.funcs[function]);
  return {};
}

Result<std::string> write_row_traces(const wabt::Module& module) {
  const CallGraph graph = TH_TRY(CallGraph::of(module));
  const Functions rows = marked_by("each_row", module, graph);
  std::string text = "__attribute__((visibility(\"protected\"))) const struct ThTrace tallyhost_traces[] = {\n";
  for (const auto& [index, function] : graph.table()) {
    const auto trace = rows.contains(function) ? trace_row(module, function) : std::nullopt;
    if (!trace) continue;
    std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
    SHA256(reinterpret_cast<const unsigned char*>(trace->text.data()), trace->text.size(), digest.data());
    text +=
        fmt::format("{{{}, {{{}}}, {}, (const struct ThRead[]){{", index, fmt::join(digest, ","), trace->reads.size());
    for (const ThRead read : trace->reads) text += fmt::format("{{{}u, {}u}}, ", read.address, read.size_bytes);
    text += "{0}}},\n";
  }
  return text + "{0}};\n";
}

}  // namespace th
