#include "one_nan.h"

#include <wabt/cast.h>

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <string_view>

namespace th {
namespace {

using wabt::Opcode;
using wabt::Type;

constexpr std::uint32_t kNan32 = 0x7fc00000;
constexpr std::uint32_t kHighNan64 = 0x7ff80000;
// How the names of the operations start that may make a NaN. The others move bits, or compare.
constexpr auto kComputing =
    std::to_array<std::string_view>({"add", "sub", "mul", "div", "sqrt", "min", "max", "ceil", "floor", "trunc",
                                     "nearest", "promote", "demote", "relaxed"});

struct FloatKind {
  std::string_view prefix;
  Opcode equal;
  wabt::Const nan;
  wabt::Index spare_local;  // Counted from the first that is added.
};

std::optional<FloatKind> computed_by(const wabt::Expr& expr) {
  std::string_view name;
  if (const auto* unary = wabt::dyn_cast<wabt::UnaryExpr>(&expr)) name = unary->opcode.GetName();
  if (const auto* binary = wabt::dyn_cast<wabt::BinaryExpr>(&expr)) name = binary->opcode.GetName();
  if (const auto* ternary = wabt::dyn_cast<wabt::TernaryExpr>(&expr)) name = ternary->opcode.GetName();
  if (const auto* convert = wabt::dyn_cast<wabt::ConvertExpr>(&expr)) name = convert->opcode.GetName();
  static const std::array<FloatKind, 4> kKinds{
      {{"f32.", Opcode::F32Eq, wabt::Const::F32(kNan32), 0},
       {"f64.", Opcode::F64Eq, wabt::Const::F64(std::uint64_t{kHighNan64} << 32), 1},
       {"f32x4.", Opcode::F32X4Eq, wabt::Const::V128({kNan32, kNan32, kNan32, kNan32}), 2},
       {"f64x2.", Opcode::F64X2Eq, wabt::Const::V128({0, kHighNan64, 0, kHighNan64}), 2}}};
  for (const FloatKind& kind : kKinds) {
    const auto is_named = [&](std::string_view start) { return name.substr(kind.prefix.size()).starts_with(start); };
    if (name.starts_with(kind.prefix) && std::ranges::any_of(kComputing, is_named)) return kind;
  }
  return std::nullopt;
}

// Returns whether it has changed anything.
bool rewrite(wabt::ExprList& body, wabt::Index first_spare) {
  bool changed = false;
  for (auto next = body.begin(); next != body.end();) {
    wabt::Expr& expr = *next++;
    if (auto* block = wabt::dyn_cast<wabt::BlockExpr>(&expr)) changed |= rewrite(block->block.exprs, first_spare);
    if (auto* loop = wabt::dyn_cast<wabt::LoopExpr>(&expr)) changed |= rewrite(loop->block.exprs, first_spare);
    if (auto* choice = wabt::dyn_cast<wabt::IfExpr>(&expr)) {
      changed |= rewrite(choice->true_.exprs, first_spare);
      changed |= rewrite(choice->false_, first_spare);
    }
    const auto kind = computed_by(expr);
    if (!kind) continue;
    changed = true;
    // x == x ? x : nan
    const wabt::Var result(first_spare + kind->spare_local, {});
    body.insert(next, std::make_unique<wabt::LocalTeeExpr>(result));
    body.insert(next, std::make_unique<wabt::ConstExpr>(kind->nan));
    body.insert(next, std::make_unique<wabt::LocalGetExpr>(result));
    body.insert(next, std::make_unique<wabt::LocalGetExpr>(result));
    body.insert(next, std::make_unique<wabt::CompareExpr>(kind->equal));
    if (kind->nan.type() == Type::V128) {
      body.insert(next, std::make_unique<wabt::TernaryExpr>(Opcode::V128BitSelect));
    } else {
      body.insert(next, std::make_unique<wabt::SelectExpr>());
    }
  }
  return changed;
}

}  // namespace

void compute_one_nan(wabt::Func& function) {
  if (!rewrite(function.exprs, function.GetNumParamsAndLocals())) return;
  for (const Type type : {Type::F32, Type::F64, Type::V128}) function.local_types.AppendDecl(type, 1);
}

}  // namespace th
