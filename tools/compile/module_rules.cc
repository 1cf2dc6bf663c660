#include "module_rules.h"

#include <wabt/cast.h>

#include <algorithm>
#include <array>

namespace th {
namespace {

constexpr std::size_t kMaxGlobals = 1000;
constexpr std::size_t kMaxSegments = 10'000;
constexpr std::uint64_t kMaxTableEntries = 100'000;
constexpr std::uint64_t kMaxLocals = 50'000;
constexpr std::size_t kMaxTextBytes = 200;

// A function whose parameters and results are all i32.
struct AbiFunction {
  std::string_view name;
  std::size_t params = 0;
  std::size_t results = 0;
  std::string_view internal_name;
};

constexpr std::array<AbiFunction, 6> kImports{{{"output", 2, 0},
                                               {"next_partition", 0, 1},
                                               {"next_chunk", 3, 1},
                                               {"offer_rows", 1, 1},
                                               {"log", 2, 0},
                                               {"fail", 3, 0}}};

constexpr std::array<AbiFunction, 6> kExports{{{"_initialize", 0, 0, "initialize"},
                                               {"th_alloc", 1, 1, "alloc"},
                                               {"th_manifest", 0, 0, "manifest"},
                                               {"th_handle", 3, 0, "handle"},
                                               {"th_partition", 3, 0, "partition"},
                                               {"th_reduce", 3, 0, "reduce"}}};

Result<> check_signature(const wabt::Func& function, const AbiFunction& wanted) {
  const wabt::FuncSignature& signature = function.decl.sig;
  if (signature.param_types == wabt::TypeVector(wanted.params, wabt::Type::I32) &&
      signature.result_types == wabt::TypeVector(wanted.results, wabt::Type::I32)) {
    return {};
  }
  return fail(Code::bad_request, "bad_signature", "{} must take {} i32 and return {}", wanted.name, wanted.params,
              wanted.results == 0 ? "nothing" : "one i32");
}

Result<> check_import(const wabt::Import& import) {
  const auto* known = std::ranges::find(kImports, import.field_name, &AbiFunction::name);
  if (import.module_name != "tallyhost" || import.kind() != wabt::ExternalKind::Func || known == kImports.end()) {
    return fail(Code::bad_request, "foreign_import",
                "the module imports {}.{}, but a service has no access to clocks, randomness, files or the network, "
                "and may import only the functions of the guest ABI",
                printable(import.module_name), printable(import.field_name));
  }
  return check_signature(wabt::cast<wabt::FuncImport>(&import)->func, *known);
}

Result<> check_export(const wabt::Module& module, const AbiFunction& wanted) {
  const wabt::Export* found = module.GetExport(wanted.name);
  if (found == nullptr && wanted.name == "_initialize") return {};
  if (found == nullptr || found->kind != wabt::ExternalKind::Func || module.IsImport(*found)) {
    return fail(Code::bad_request, "missing_export",
                "the module does not export a function {}; was it built with `tallyhost build`?", wanted.name);
  }
  return check_signature(*module.GetFunc(found->var), wanted);
}

bool changes_table(const wabt::ExprList& body) {
  return std::any_of(body.begin(), body.end(), [](const wabt::Expr& expr) {
    switch (expr.type()) {
      case wabt::ExprType::TableCopy:
      case wabt::ExprType::TableFill:
      case wabt::ExprType::TableGrow:
      case wabt::ExprType::TableInit:
      case wabt::ExprType::TableSet:
        return true;
      case wabt::ExprType::Block:
        return changes_table(wabt::cast<wabt::BlockExpr>(&expr)->block.exprs);
      case wabt::ExprType::Loop:
        return changes_table(wabt::cast<wabt::LoopExpr>(&expr)->block.exprs);
      case wabt::ExprType::If:
        return changes_table(wabt::cast<wabt::IfExpr>(&expr)->true_.exprs) ||
               changes_table(wabt::cast<wabt::IfExpr>(&expr)->false_);
      default:
        return false;
    }
  });
}

Result<> require(bool condition, std::string_view rule) {
  if (!condition) return fail(Code::bad_request, "unsupported_module", "a service's module must have {}", rule);
  return {};
}

Result<> check_shape(const wabt::Module& module) {
  TH_TRY(require(module.memories.size() == 1, "exactly one memory"));
  TH_TRY(require(module.globals.size() <= kMaxGlobals, fmt::format("at most {} globals", kMaxGlobals)));
  TH_TRY(require(module.data_segments.size() + module.elem_segments.size() <= kMaxSegments,
                 fmt::format("at most {} segments", kMaxSegments)));
  TH_TRY(require(module.tables.size() <= 1, "at most one table"));
  for (const wabt::Table* table : module.tables) {
    TH_TRY(require(table->elem_type == wabt::Type::FuncRef && table->elem_limits.initial <= kMaxTableEntries,
                   fmt::format("no table but one of at most {} functions", kMaxTableEntries)));
  }
  for (const wabt::Func* function : module.funcs) {
    TH_TRY(require(function->GetNumLocals() <= kMaxLocals, fmt::format("at most {} locals a function", kMaxLocals)));
    TH_TRY(require(!changes_table(function->exprs), "no instructions that change its table"));
  }
  return {};
}

}  // namespace

Result<> check_module(const wabt::Module& module) {
  for (const wabt::Import* import : module.imports) TH_TRY(check_import(*import));
  for (const AbiFunction& wanted : kExports) TH_TRY(check_export(module, wanted));
  return check_shape(module);
}

std::string_view internal_export_name(std::string_view name) {
  const auto* known = std::ranges::find(kExports, name, &AbiFunction::name);
  return known == kExports.end() ? "" : known->internal_name;
}

std::string printable(std::string_view text) {
  std::string shown(text.substr(0, kMaxTextBytes));
  std::ranges::replace_if(shown, [](char c) { return c < ' ' || c > '~'; }, '?');
  if (text.size() > kMaxTextBytes) shown += "...";
  return shown;
}

}  // namespace th
