#include "compared_numbers.h"

#include <wabt/cast.h>
#include <wabt/expr-visitor.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <optional>
#include <set>

namespace th {
namespace {

constexpr std::size_t kMostNumbers = 1024;

// Notes the constants that one function compares with, and the functions that it calls.
class Tests : public wabt::ExprVisitor::DelegateNop {
 public:
  std::vector<std::int64_t> numbers;
  std::vector<wabt::Index> callees;

  wabt::Result OnConstExpr(wabt::ConstExpr* expr) override {
    constexpr double kWidest = 1e18;
    const wabt::Const& given = expr->const_;
    constant_.reset();
    if (given.type() == wabt::Type::I32) constant_ = static_cast<std::int32_t>(given.u32());
    if (given.type() == wabt::Type::I64) constant_ = static_cast<std::int64_t>(given.u64());
    if (given.type() == wabt::Type::F64) {
      const auto real = std::bit_cast<double>(given.f64_bits());
      if (std::abs(real) < kWidest) constant_ = static_cast<std::int64_t>(real);
    }
    if (constant_ == INT64_MIN || constant_ == INT64_MAX) constant_.reset();
    return wabt::Result::Ok;
  }

  // A compiler tests a range, and the cases of a switch, after it has subtracted the lowest value.
  wabt::Result OnBinaryExpr(wabt::BinaryExpr* expr) override {
    const bool adds = expr->opcode == wabt::Opcode::I32Add || expr->opcode == wabt::Opcode::I64Add;
    lowest_ = adds && constant_ && *constant_ < 0 ? std::optional(-*constant_) : std::nullopt;
    constant_.reset();
    return wabt::Result::Ok;
  }

  wabt::Result OnCompareExpr(wabt::CompareExpr* expr) override {
    using enum wabt::Opcode::Enum;
    constexpr std::array kEqualities{I32Eq, I32Ne, I64Eq, I64Ne, F64Eq, F64Ne};
    if (constant_ && std::ranges::count(kEqualities, static_cast<wabt::Opcode::Enum>(expr->opcode)) != 0) {
      numbers.push_back(*constant_);
    } else if (constant_) {
      numbers.insert(numbers.end(), {*constant_ + 1, *constant_ - 1});
    }
    return note_lowest();
  }
  wabt::Result OnBrTableExpr(wabt::BrTableExpr* /*expr*/) override { return note_lowest(); }

  wabt::Result OnCallExpr(wabt::CallExpr* expr) override {
    callees.push_back(expr->var.index());
    return forget();
  }
  wabt::Result OnLoadExpr(wabt::LoadExpr* /*expr*/) override { return forget(); }
  wabt::Result OnStoreExpr(wabt::StoreExpr* /*expr*/) override { return forget(); }
  wabt::Result OnLocalSetExpr(wabt::LocalSetExpr* /*expr*/) override { return forget(); }

 private:
  wabt::Result note_lowest() {
    if (lowest_) numbers.push_back(*lowest_);
    return forget();
  }
  wabt::Result forget() {
    constant_ = lowest_ = std::nullopt;
    return wabt::Result::Ok;
  }

  std::optional<std::int64_t> constant_;
  std::optional<std::int64_t> lowest_;
};

}  // namespace

std::vector<std::int64_t> compared_numbers(const wabt::Module& module) {
  std::vector<Tests> functions(module.funcs.size());
  std::vector<std::vector<wabt::Index>> callers(functions.size());
  for (wabt::Index index = 0; index < functions.size(); ++index) {
    std::ignore = wabt::ExprVisitor(&functions[index]).VisitFunc(module.funcs[index]);
    for (const wabt::Index callee : functions[index].callees) callers[callee].push_back(index);
  }

  std::vector<wabt::Index> chosen;
  std::set<wabt::Index> is_chosen;
  const auto choose = [&](wabt::Index index) {
    if (is_chosen.insert(index).second) chosen.push_back(index);
  };
  // A module imports nothing but functions.
  for (wabt::Index index = 0; index < module.imports.size(); ++index) {
    if (module.imports[index]->field_name == "next_chunk") choose(index);
  }
  for (std::size_t at = 0; at < chosen.size(); ++at) std::ranges::for_each(callers[chosen[at]], choose);
  for (const wabt::Index reader : std::vector(chosen)) std::ranges::for_each(functions[reader].callees, choose);

  std::vector<std::int64_t> numbers;
  for (const wabt::Index index : chosen) {
    for (const std::int64_t number : functions[index].numbers) {
      if (numbers.size() < kMostNumbers && std::ranges::count(numbers, number) == 0) numbers.push_back(number);
    }
  }
  return numbers;
}

}  // namespace th
