#include "barred_code.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <ranges>

#include "module_rules.h"

namespace th {
namespace {

constexpr std::string_view kFunction = "w2c_g_f";
constexpr std::string_view kImport = "w2c_tallyhost_";
constexpr std::string_view kImportArgument = "(instance->w2c_tallyhost_instance";
constexpr std::string_view kMember = "instance->";

// How the expressions start that only read: a global, memory.size or table.size, table.get, and ref.func.
constexpr std::array<std::string_view, 3> kReads{"instance->w2c_", "funcref_table_get(", "(wasm_rt_funcref_t){"};

// Zero if the text does not start with one.
std::uint32_t leading_number(std::string_view text) {
  std::uint32_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

// The name is like i64_store, i64_store16_default32 or v128_store8_lane3.
std::uint32_t stored_bytes(std::string_view name) {
  constexpr std::string_view kStore = "_store";
  const std::uint32_t bits = leading_number(name.substr(name.find(kStore) + kStore.size()));
  return (bits != 0 ? bits : leading_number(name.substr(1))) / 8;
}

// A statement as `target` `name` `rest`, such as "var_i0 = " "i32_load" "(&instance->w2c_memory, var_i0);".
struct Statement {
  explicit Statement(std::string_view text) {
    const bool assigns_local = text.starts_with("var_") || text.starts_with("struct ");
    if (assigns_local) target = text.substr(0, text.find("= ") + 2);
    expression = text.substr(target.size());
    name = expression.substr(0, expression.find_first_of("( "));
    rest = expression.substr(name.size());
  }

  std::string_view target;
  std::string_view expression;
  std::string_view name;
  std::string_view rest;
};

std::string with_turn_lent(const std::string& call, bool lends) {
  if (!lends) return call;
  return fmt::format("TH_LEND_TURN {} th_take_turn_back(instance, turn);", call);
}

// wasm2c breaks a function's head after every eight parameters.
std::string with_lists_joined(std::string_view source) {
  constexpr std::string_view kBreak = ", \n";
  std::string joined(source);
  for (std::size_t at = joined.find(kBreak); at != std::string::npos; at = joined.find(kBreak, at))
    joined[at + kBreak.size() - 1] = ' ';
  return joined;
}

}  // namespace

BarredCode::BarredCode(std::string_view source, CallGraph::Functions need_turn)
    : source_(with_lists_joined(source)), need_turn_(std::move(need_turn)) {
  source = source_;
  for (const auto range : std::views::split(source, '\n')) {
    const std::string_view line(range);
    const std::size_t name = line.find(" w2c_g_f");
    if (line.starts_with(' ') || name == std::string_view::npos || !line.ends_with(") {")) continue;
    const std::string_view number = line.substr(name + 1 + kFunction.size());
    if (number.front() < '0' || number.front() > '9') continue;
    const std::string_view rest = source.substr(static_cast<std::size_t>(line.end() - source.begin()));
    functions_[leading_number(number)] = {line.substr(0, line.size() - 2), rest.substr(0, rest.find("\n}\n"))};
  }
}

std::string BarredCode::declaration(wabt::Index function) const {
  std::string head(functions_.at(function).head);
  return "static " + head.replace(head.find(kFunction), kFunction.size(), "th_barred_f");
}

Result<std::string> BarredCode::definition(wabt::Index function) {
  const std::string body = TH_TRY(bar_body(function, false));
  return fmt::format("{} {{\nThTurn* const turn = TH_SHARED_TURN(instance);\nenum {{ mode = TH_ANYWHERE }};{}}}\n",
                     declaration(function), body);
}

Result<std::string> BarredCode::turn_definition(wabt::Index function) {
  const std::string body = TH_TRY(bar_body(function, true));
  return fmt::format("TH_ALWAYS_INLINE void th_turn_f{}(TH_TURN) {{{}}}\n", function, body);
}

Result<std::string> BarredCode::bar_body(wabt::Index function, bool in_loop) {
  std::string barred;
  for (const auto range : std::views::split(functions_.at(function).body, '\n')) {
    std::string_view line(range);
    line.remove_prefix(std::min(line.find_first_not_of(' '), line.size()));
    barred += line.contains("instance") ? TH_TRY(bar_statement(line, in_loop)) : std::string(line);
    barred += '\n';
  }
  return barred;
}

Result<std::string> BarredCode::bar_statement(std::string_view statement, bool in_loop) {
  const auto [target, expression, name, rest] = Statement(statement);
  const auto unknown = [&] {
    return fail(Code::internal, "wrong_wabt", "this version of wabt writes `{}`", statement);
  };
  if (statement.find(';') != statement.size() - 1) return unknown();
  if (name == "wasm_rt_segue_write_base") return "";  // Within an #if that is off.
  if (name.starts_with(kFunction)) {
    const wabt::Index callee = leading_number(name.substr(kFunction.size()));
    return with_turn_lent(fmt::format("{}th_barred_f{}{}", target, callee, rest),
                          in_loop && need_turn_.contains(callee));
  }
  if (name == "CALL_INDIRECT") return with_turn_lent(fmt::format("{}TH_BARRED_{}", target, expression), in_loop);
  if (name.starts_with(kImport) && rest.starts_with(kImportArgument)) {
    const std::string_view import = name.substr(kImport.size());
    if (use_of_import(import) == ImportUse::outside_turns) return "wasm_rt_trap(TH_TRAP_NOT_IN_TURN);";
    return fmt::format("{}th_{}(instance, turn, mode{}{}", target, import, rest.substr(kImportArgument.size()),
                       in_loop ? " if (turn->out_of_step) return;" : "");
  }
  if (name.contains("_store")) return fmt::format("TH_STORE({}, {}, {}", stored_bytes(name), name, rest.substr(1));
  if (name == "memory_fill" || name == "memory_copy" || name == "memory_init") return fmt::format("th_{}", expression);
  if (name == "wasm_rt_grow_memory" || name.contains("_segment_dropped_")) return "wasm_rt_trap(TH_TRAP_FROZEN);";
  if (target.empty() && name.starts_with("instance->w2c_g")) {
    set_globals_.emplace(name.substr(kMember.size()));
    return std::string(statement);
  }
  const bool reads = name.contains("_load") ||
                     std::ranges::any_of(kReads, [&](std::string_view start) { return expression.starts_with(start); });
  if (target.empty() || !reads) return unknown();
  return std::string(statement);
}

}  // namespace th
