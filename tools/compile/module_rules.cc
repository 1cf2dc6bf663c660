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

// Types are spelled with `i` for an i32 and `I` for an i64.
struct AbiFunction {
  std::string_view name;
  std::string_view params;
  std::string_view results;
  ImportUse use = ImportUse::outside_turns;
  std::string_view internal_name;
  bool optional = false;
};

constexpr auto kImports = std::to_array<AbiFunction>({
    {"output", "ii", ""},
    {"next_partition", "", "i"},
    {"next_chunk", "iii", "i"},
    {"offer_rows", "i", "i"},
    {"owns_int_key", "iI", "i"},
    {"owns_text_key", "iii", "i"},
    {"zone_offset", "iii", "i"},
    {"log", "ii", "", ImportUse::anywhere_in_turns},
    {"fail", "iii", "", ImportUse::anywhere_in_turns},
    {"scratch", "", "i", ImportUse::anywhere_in_turns},
    {"each_row", "", "", ImportUse::anywhere_in_turns},
    {"each_key", "", "", ImportUse::anywhere_in_turns},
    {"reserve", "i", "", ImportUse::anywhere_in_turns},
    {"next_row", "i", "i", ImportUse::cells_and_emits},
    {"cell_is_null", "ii", "i", ImportUse::cells_and_emits},
    {"cell_bool", "ii", "i", ImportUse::cells_and_emits},
    {"cell_i32", "ii", "i", ImportUse::cells_and_emits},
    {"cell_i64", "ii", "I", ImportUse::cells_and_emits},
    {"text_size", "ii", "i", ImportUse::cells_and_emits},
    {"text_copy", "iii", "", ImportUse::cells_and_emits},
    {"text_equals", "iiii", "i", ImportUse::cells_and_emits},
    {"entry_int", "iI", "i", ImportUse::cells_and_emits},
    {"entry_bytes", "iii", "i", ImportUse::cells_and_emits},
    {"entry_cell", "iii", "i", ImportUse::cells_and_emits},
    {"entry_pair", "iiII", "i", ImportUse::cells_and_emits},
    {"add", "iiI", "", ImportUse::cells_and_emits},
    {"add_sparse", "iiiI", "", ImportUse::cells_and_emits},
});

constexpr auto kExports = std::to_array<AbiFunction>({
    {.name = "_initialize", .internal_name = "initialize", .optional = true},
    {.name = "th_alloc", .params = "i", .results = "i", .internal_name = "alloc"},
    {.name = "th_manifest", .internal_name = "manifest"},
    {.name = "th_handle", .params = "iii", .internal_name = "handle"},
    {.name = "th_partition", .params = "iii", .internal_name = "partition"},
    {.name = "th_reduce", .params = "iii", .internal_name = "reduce"},
    {.name = "th_prepare", .params = "iii", .results = "i", .internal_name = "prepare", .optional = true},
});

wabt::TypeVector types_of(std::string_view letters) {
  wabt::TypeVector types;
  for (const char letter : letters) types.emplace_back(letter == 'i' ? wabt::Type::I32 : wabt::Type::I64);
  return types;
}

std::string spell(std::string_view letters) {
  std::string text;
  for (const wabt::Type type : types_of(letters)) text += (text.empty() ? "" : ", ") + type.GetName();
  return text.empty() ? "nothing" : '(' + text + ')';
}

Result<> check_signature(const wabt::Func& function, const AbiFunction& wanted) {
  const wabt::FuncSignature& signature = function.decl.sig;
  if (signature.param_types == types_of(wanted.params) && signature.result_types == types_of(wanted.results)) return {};
  return fail(Code::bad_request, "bad_signature", "{} must take {} and return {}", wanted.name, spell(wanted.params),
              spell(wanted.results));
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
  if (found == nullptr && wanted.optional) return {};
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

ImportUse use_of_import(std::string_view name) {
  const auto* known = std::ranges::find(kImports, name, &AbiFunction::name);
  return known == kImports.end() ? ImportUse::outside_turns : known->use;
}

std::string printable(std::string_view text) {
  std::string shown(text.substr(0, kMaxTextBytes));
  std::ranges::replace_if(shown, [](char c) { return c < ' ' || c > '~'; }, '?');
  if (text.size() > kMaxTextBytes) shown += "...";
  return shown;
}

}  // namespace th
