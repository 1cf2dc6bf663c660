#include "row_trace.h"

#include <fmt/format.h>
#include <wabt/cast.h>

#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <span>
#include <utility>

#include "base/contains.h"
#include "traced_value.h"

namespace th {
namespace {

using wabt::cast;
using wabt::ExprType;
using Kind = TracedValue::Kind;

// Ten conditions in a row fit, and giving up takes about 50 ms. To copy a value of a path counts as a step.
constexpr std::int64_t kMostSteps = 400'000;
// Only a loop that depends on a row gets this deep.
constexpr std::uint32_t kMostDecisionsOfAPath = 64;

// Imports that touch no memory, so that their arguments say all.
constexpr auto kPlainImports =
    std::to_array<std::string_view>({"cell_is_null", "cell_bool", "cell_i32", "cell_i64", "text_size", "entry_int",
                                     "entry_cell", "entry_pair", "add", "add_sparse"});

// Whether a branch or a return may leave the function. `depth` counts the labels around `body` but the function's.
bool may_leave(const wabt::ExprList& body, wabt::Index depth) {
  const auto is_out = [depth](const wabt::Var& label) { return label.index() == depth; };
  return std::any_of(body.begin(), body.end(), [&](const wabt::Expr& expr) {
    switch (expr.type()) {
      case ExprType::Block:
        return may_leave(cast<wabt::BlockExpr>(&expr)->block.exprs, depth + 1);
      case ExprType::Loop:
        return may_leave(cast<wabt::LoopExpr>(&expr)->block.exprs, depth + 1);
      case ExprType::If:
        return may_leave(cast<wabt::IfExpr>(&expr)->true_.exprs, depth + 1) ||
               may_leave(cast<wabt::IfExpr>(&expr)->false_, depth + 1);
      case ExprType::Br:
        return is_out(cast<wabt::BrExpr>(&expr)->var);
      case ExprType::BrIf:
        return is_out(cast<wabt::BrIfExpr>(&expr)->var);
      case ExprType::BrTable:
        return is_out(cast<wabt::BrTableExpr>(&expr)->default_target) ||
               std::ranges::any_of(cast<wabt::BrTableExpr>(&expr)->targets, is_out);
      default:
        using enum ExprType;
        return contains(
            std::array{Return, ReturnCall, ReturnCallIndirect, ReturnCallRef, BrOnNull, BrOnNonNull, Try, TryTable},
            expr.type());
    }
  });
}

struct Label {
  const wabt::ExprList* body = nullptr;
  wabt::ExprList::const_iterator next;
  std::size_t height = 0;   // Of the stack beneath it.
  std::size_t carried = 0;  // The values that a branch to it takes along.
  enum class Of : std::uint8_t { block, loop, function } of = Of::block;
};

struct Store {
  std::int64_t begin = 0;  // From the middle of the scratch, like the next.
  std::int64_t end = 0;
  std::optional<TracedValue> word;  // If it was an i32.store.
};

// The machine, some way into one path through the function.
struct Path {
  std::vector<TracedValue> stack;
  std::vector<Label> labels;
  std::vector<std::vector<TracedValue>> locals;  // Of each call.
  std::vector<Store> stores;
  TracedValue stack_pointer{Kind::scratch, 0};
  std::uint32_t unknowns = 0;
  std::uint32_t entries = 0;
  std::uint32_t decisions = 0;
};

// Every function that returns a bool gives false for what cannot be followed.
class Tracer {
 public:
  explicit Tracer(const wabt::Module& module) : module_(module) {}

  std::optional<RowTrace> run(wabt::Index function) && {
    enter(*module_.funcs[function]);
    while (follow()) {
      if (waiting_.empty()) return std::move(trace_);
      path_ = std::move(waiting_.back());
      waiting_.pop_back();
    }
    return std::nullopt;
  }

 private:
  bool follow() {
    while (!path_.labels.empty()) {
      if (--steps_left_ < 0 || path_.decisions > kMostDecisionsOfAPath) return false;
      Label& label = path_.labels.back();
      if (label.next != label.body->end()) {
        if (!step(*label.next++)) return false;
        continue;
      }
      if (label.of == Label::Of::function) path_.locals.pop_back();
      path_.labels.pop_back();
    }
    trace_.text += "ends\n";
    return true;
  }

  bool step(const wabt::Expr& expr) {
    switch (expr.type()) {
      case ExprType::Nop:
        return true;
      case ExprType::Unreachable:
        return fail();
      case ExprType::Drop:
        pop();
        return true;
      case ExprType::Const:
        return push_constant(cast<wabt::ConstExpr>(&expr)->const_);
      case ExprType::LocalGet:
        return push(path_.locals.back()[cast<wabt::LocalGetExpr>(&expr)->var.index()]);
      case ExprType::LocalSet:
        path_.locals.back()[cast<wabt::LocalSetExpr>(&expr)->var.index()] = pop();
        return true;
      case ExprType::LocalTee:
        path_.locals.back()[cast<wabt::LocalTeeExpr>(&expr)->var.index()] = path_.stack.back();
        return true;
      case ExprType::GlobalGet:
        return is_stack_pointer(cast<wabt::GlobalGetExpr>(&expr)->var) && push(path_.stack_pointer);
      case ExprType::GlobalSet:
        path_.stack_pointer = pop();
        return is_stack_pointer(cast<wabt::GlobalSetExpr>(&expr)->var);
      case ExprType::Unary:
        return compute(cast<wabt::UnaryExpr>(&expr)->opcode, 1);
      case ExprType::Convert:
        return compute(cast<wabt::ConvertExpr>(&expr)->opcode, 1);
      case ExprType::Binary:
        return compute(cast<wabt::BinaryExpr>(&expr)->opcode, 2);
      case ExprType::Compare:
        return compute(cast<wabt::CompareExpr>(&expr)->opcode, 2);
      case ExprType::Select:
        return select(pop(3));
      case ExprType::Load:
        return load(*cast<wabt::LoadExpr>(&expr));
      case ExprType::Store:
        return store(*cast<wabt::StoreExpr>(&expr));
      case ExprType::MemoryFill:
      case ExprType::MemoryCopy:
        return fill_or_copy(expr.type(), pop(3));
      case ExprType::Call:
        return call(cast<wabt::CallExpr>(&expr)->var.index());
      default:
        return steer(expr);
    }
  }

  bool steer(const wabt::Expr& expr) {
    if (const auto* block = wabt::dyn_cast<wabt::BlockExpr>(&expr)) {
      open(block->block.exprs, block->block.decl, Label::Of::block);
    } else if (const auto* loop = wabt::dyn_cast<wabt::LoopExpr>(&expr)) {
      open(loop->block.exprs, loop->block.decl, Label::Of::loop);
    } else if (const auto* choice = wabt::dyn_cast<wabt::IfExpr>(&expr)) {
      decide(2, [&](std::size_t way) {
        open(way == 0 ? choice->false_ : choice->true_.exprs, choice->true_.decl, Label::Of::block);
      });
    } else if (const auto* always = wabt::dyn_cast<wabt::BrExpr>(&expr)) {
      branch(always->var.index());
    } else if (expr.type() == ExprType::Return) {
      const auto outwards = std::views::reverse(path_.labels);
      branch(std::ranges::find(outwards, Label::Of::function, &Label::of) - outwards.begin());
    } else if (const auto* maybe = wabt::dyn_cast<wabt::BrIfExpr>(&expr)) {
      decide(2, [&](std::size_t way) {
        if (way != 0) branch(maybe->var.index());
      });
    } else if (const auto* table = wabt::dyn_cast<wabt::BrTableExpr>(&expr)) {
      const std::size_t listed = table->targets.size();
      decide(listed + 1,
             [&](std::size_t way) { branch((way < listed ? table->targets[way] : table->default_target).index()); });
    } else {
      return false;
    }
    return true;
  }

  // Goes the way that the value on the stack names. Any greater value names the last.
  template <class Go>
  void decide(std::size_t ways, Go go) {
    const TracedValue value = pop();
    if (value.kind == Kind::constant) return go(std::min<std::size_t>(value.bits, ways - 1));
    if (ways == 2 && value.is_scratch_itself()) return go(1);
    note(fmt::format("decide {}", ways), std::array{value});
    ++path_.decisions;
    const Path before = path_;
    std::size_t size = before.stack.size() + before.labels.size() + before.stores.size();
    for (const auto& locals : before.locals) size += locals.size();
    for (std::size_t way = 1; way < ways && (steps_left_ -= static_cast<std::int64_t>(size)) >= 0; ++way) {
      go(way);
      waiting_.push_back(std::exchange(path_, before));
    }
    go(0);
  }

  void open(const wabt::ExprList& body, const wabt::FuncDeclaration& type, Label::Of of) {
    const std::size_t taken = of == Label::Of::function ? 0 : type.GetNumParams();
    path_.labels.push_back({&body, body.begin(), path_.stack.size() - taken,
                            of == Label::Of::loop ? type.GetNumParams() : type.GetNumResults(), of});
  }

  void branch(std::ptrdiff_t depth) {
    path_.labels.erase(path_.labels.end() - depth, path_.labels.end());
    Label& label = path_.labels.back();
    path_.stack.erase(path_.stack.begin() + static_cast<std::ptrdiff_t>(label.height),
                      path_.stack.end() - static_cast<std::ptrdiff_t>(label.carried));
    label.next = label.of == Label::Of::loop ? label.body->begin() : label.body->end();
  }

  bool fail() {
    trace_.text += "fails\n";
    path_.labels.clear();
    return true;
  }

  void enter(const wabt::Func& function) {
    path_.locals.push_back(pop(function.GetNumParams()));
    path_.locals.back().resize(function.GetNumParamsAndLocals());
    steps_left_ -= function.GetNumParamsAndLocals();
    open(function.exprs, function.decl, Label::Of::function);
  }

  bool call(wabt::Index index) {
    const wabt::Func& function = *module_.funcs[index];
    if (index < module_.num_func_imports) return call_import(module_.imports[index]->field_name, function);
    const auto [known, is_new] = never_returns_.try_emplace(index);
    const wabt::ExprList& body = function.exprs;
    if (is_new) known->second = !body.empty() && body.back().type() == ExprType::Unreachable && !may_leave(body, 0);
    if (known->second) return fail();
    enter(function);
    return true;
  }

  bool call_import(std::string_view name, const wabt::Func& import) {
    std::vector<TracedValue> arguments = pop(import.GetNumParams());
    if (name == "each_row") return true;
    if (name == "fail") return fail();
    if (name == "scratch") return push({Kind::scratch, 0});
    if (name == "reserve") return arguments[0].kind == Kind::constant && arguments[0].bits <= TH_SCRATCH_HEAP_BYTES;
    std::string what(name);
    if (name == "text_equals" || name == "entry_bytes") {
      const TracedValue size = arguments.back();
      const auto bytes = read(arguments[arguments.size() - 2], 0, size.bits);
      if (size.kind != Kind::constant || !bytes) return false;
      what += *bytes;
      arguments.resize(arguments.size() - 2);
    } else if (!contains(kPlainImports, name)) {
      return false;
    }
    const TracedValue result = note(what, arguments);
    if (name.starts_with("entry_"))
      return push({Kind::constant, std::min<std::uint32_t>(path_.entries++, TH_LATEST_SLOT)});
    return import.GetNumResults() == 0 || push(result);
  }

  bool push_constant(const wabt::Const& constant) {
    const wabt::Type type = constant.type();
    if (type == wabt::Type::I32 || type == wabt::Type::F32) return push({Kind::constant, constant.u32()});
    if (type == wabt::Type::I64 || type == wabt::Type::F64) return push({Kind::constant, constant.u64()});
    const v128 lanes = constant.vec128();
    return type == wabt::Type::V128 && push(note(fmt::format("v128.const {} {}", lanes.u64(0), lanes.u64(1)), {}));
  }

  bool compute(wabt::Opcode opcode, std::size_t count) {
    const std::vector<TracedValue> operands = pop(count);
    const auto folded = fold(opcode, operands.front(), operands.back());
    return push(folded ? *folded : note(opcode.GetName(), operands));
  }

  bool select(std::span<const TracedValue> operands) {
    if (operands[2].kind != Kind::constant) return push(note("select", operands));
    return push(operands[operands[2].bits != 0 ? 0 : 1]);
  }

  // Nothing unless the bytes surely lie in the part of the scratch that is always open.
  static std::optional<Store> in_scratch(TracedValue address, std::uint64_t offset, std::uint64_t size) {
    const std::int64_t begin = static_cast<std::int32_t>(address.bits) + static_cast<std::int64_t>(offset);
    const std::int64_t end = begin + static_cast<std::int64_t>(size);
    const bool inside =
        static_cast<std::int32_t>(address.bits) >= -TH_SCRATCH_STACK_BYTES && end <= TH_SCRATCH_HEAP_BYTES;
    return address.kind == Kind::scratch && inside ? std::optional(Store{begin, end}) : std::nullopt;
  }

  // Names these bytes for the text.
  std::optional<std::string> read(TracedValue address, std::uint64_t offset, std::uint64_t size) {
    if (const auto own = in_scratch(address, offset, size)) return fmt::format(" scratch {} {}", own->begin, own->end);
    if (address.kind != Kind::constant || address.bits + offset + size > UINT32_MAX) return std::nullopt;
    const ThRead bytes{static_cast<std::uint32_t>(address.bits + offset), static_cast<std::uint32_t>(size)};
    const auto [known, is_new] = read_numbers_.try_emplace({bytes.address, bytes.size_bytes}, trace_.reads.size());
    if (is_new) trace_.reads.push_back(bytes);
    return fmt::format(" frozen {} {}", known->second, size);
  }

  bool load(const wabt::LoadExpr& expr) {
    const TracedValue address = pop();
    const std::uint64_t size = expr.opcode.GetMemorySize();
    if (const auto own = in_scratch(address, expr.offset, size)) {
      steps_left_ -= std::ssize(path_.stores);
      const auto latest = std::find_if(path_.stores.rbegin(), path_.stores.rend(), [&](const Store& store) {
        return store.begin < own->end && own->begin < store.end;
      });
      if (latest == path_.stores.rend()) return push({});
      if (expr.opcode == wabt::Opcode::I32Load && latest->word && latest->begin == own->begin)
        return push(*latest->word);
    }
    const auto bytes = read(address, expr.offset, size);
    return bytes && push(note(expr.opcode.GetName() + *bytes, {}));
  }

  bool store(const wabt::StoreExpr& expr) {
    const std::vector<TracedValue> operands = pop(2);
    auto own = in_scratch(operands[0], expr.offset, expr.opcode.GetMemorySize());
    if (!own) return false;
    if (expr.opcode == wabt::Opcode::I32Store) own->word = operands[1];
    path_.stores.push_back(*own);
    note(fmt::format("{} {}", expr.opcode.GetName(), expr.offset), operands);
    return true;
  }

  bool fill_or_copy(ExprType type, std::vector<TracedValue> operands) {
    const auto own = in_scratch(operands[0], 0, operands[2].bits);
    if (!own || operands[2].kind != Kind::constant) return false;
    const auto from = type == ExprType::MemoryCopy ? read(std::exchange(operands[1], {}), 0, operands[2].bits) : " one";
    if (!from) return false;
    path_.stores.push_back(*own);
    note("fill from" + *from, operands);
    return true;
  }

  // As the loop sets it; see TH_SET_STACK_POINTER.
  bool is_stack_pointer(const wabt::Var& global) const {
    return global.index() == 0 && module_.globals[0]->mutable_ && module_.globals[0]->type == wabt::Type::I32;
  }

  // Writes an operation down, and returns the name of its result.
  TracedValue note(std::string_view what, std::span<const TracedValue> operands) {
    const TracedValue result{Kind::unknown, path_.unknowns++};
    trace_.text += fmt::format("{} = {} :", spell(result), what);
    for (const TracedValue operand : operands) trace_.text += ' ' + spell(operand);
    trace_.text += '\n';
    return result;
  }

  bool push(TracedValue value) {
    path_.stack.push_back(value);
    return true;
  }
  TracedValue pop() { return pop(1)[0]; }
  std::vector<TracedValue> pop(std::size_t count) {
    std::vector<TracedValue> values(path_.stack.end() - static_cast<std::ptrdiff_t>(count), path_.stack.end());
    path_.stack.resize(path_.stack.size() - count);
    return values;
  }

  const wabt::Module& module_;
  RowTrace trace_;
  Path path_;
  std::vector<Path> waiting_;
  std::int64_t steps_left_ = kMostSteps;
  std::map<wabt::Index, bool> never_returns_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::size_t> read_numbers_;
};

}  // namespace

std::optional<RowTrace> trace_row(const wabt::Module& module, wabt::Index function) {
  return Tracer(module).run(function);
}

}  // namespace th
