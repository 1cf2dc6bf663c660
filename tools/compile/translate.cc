#include "translate.h"

#include <wabt/apply-names.h>
#include <wabt/binary-reader-ir.h>
#include <wabt/binary-reader.h>
#include <wabt/binary.h>
#include <wabt/c-writer.h>
#include <wabt/generate-names.h>
#include <wabt/leb128.h>
#include <wabt/stream.h>
#include <wabt/validator.h>

#include <array>
#include <memory>
#include <utility>

#include "module_rules.h"
#include "turn_loops.h"

namespace th {
namespace {

struct Rewrite {
  std::string_view from;
  std::string_view to;
};

// Changes to the fixed text that wasm2c writes around every module.
constexpr std::array<Rewrite, 10> kRewrites{{
    {"#include <assert.h>\n#include <math.h>\n", ""},
    {"#include <string.h>\n", ""},
    {"#else\n#include <alloca.h>\n", ""},
    {"#define MEM_ADDR(mem, addr, n) &((mem)->data[addr])", "#define MEM_ADDR(mem, addr, n) TH_ADDRESS(mem, addr)"},
    {"#define DO_CALL_INDIRECT(table, t, x, ...) ((t)table.data[x].func)(__VA_ARGS__)",
     "#define DO_CALL_INDIRECT TH_CALL_INDIRECT"},
    // These barriers make an unused load trap when it is out of bounds, at the price of most loop optimisations.
    {R"(#define FORCE_READ_INT(var) __asm__("" ::"r"(var));)", "#define FORCE_READ_INT(var)"},
    {R"(#define FORCE_READ_FLOAT(var) __asm__("" ::"r"(var));)", "#define FORCE_READ_FLOAT(var)"},
    {"  memset(MEM_ADDR(", "  __builtin_memset(MEM_ADDR("},
    {"  memmove(MEM_ADDR(", "  __builtin_memmove(MEM_ADDR("},
    // Only the guest's own functions follow this one.
    {"\nwasm_rt_func_type_t wasm2c_g_get_func_type(",
     "\n#pragma clang section text = \"th_guest\"\nwasm_rt_func_type_t wasm2c_g_get_func_type("},
}};
constexpr Rewrite kSimdRewrite{R"(#define SIMD_FORCE_READ(var) __asm__("" ::"x"(var));)",
                               "#define SIMD_FORCE_READ(var)\n#include \"simd_fixes.h\""};

Result<> rewrite(std::string& source, const Rewrite& change) {
  const std::size_t at = source.find(change.from);
  if (at == std::string::npos) {
    return fail(Code::internal, "wrong_wabt", "this version of wabt does not write `{}`", change.from);
  }
  source.replace(at, change.from.size(), change.to);
  return {};
}

Result<> read_module(std::string_view wasm, bool with_names, wabt::Module& module) {
  const wabt::ReadBinaryOptions options(wabt::Features{}, nullptr, with_names, true, false);
  wabt::Errors errors;
  if (wabt::Succeeded(wabt::ReadBinaryIr("", wasm.data(), wasm.size(), options, &errors, &module)) &&
      wabt::Succeeded(wabt::ValidateModule(&module, &errors, wabt::ValidateOptions{}))) {
    return {};
  }
  const auto first = std::ranges::find(errors, wabt::ErrorLevel::Error, &wabt::Error::error_level);
  return fail(Code::bad_request, "invalid_wasm", "not a valid WebAssembly module: {}",
              first == errors.end() ? "it cannot be read" : printable(first->message));
}

// wabt takes names from custom sections, such as "linking", even when it is told to read none. They have no meaning,
// so the module that is translated is read without them. `wasm` is valid, and so its framing is sound.
std::string without_custom_sections(std::string_view wasm) {
  constexpr std::size_t kHeadBytes = 8;
  std::string kept(wasm.substr(0, kHeadBytes));
  for (std::string_view rest = wasm.substr(kHeadBytes); !rest.empty();) {
    const auto* const section = reinterpret_cast<const std::uint8_t*>(rest.data());
    std::uint32_t size = 0;
    const std::size_t head = 1 + wabt::ReadU32Leb128(section + 1, section + rest.size(), &size);
    if (section[0] != std::to_underlying(wabt::BinarySection::Custom)) kept += rest.substr(0, head + size);
    rest = rest.substr(head + size);
  }
  return kept;
}

// Replaces every name that the module chose, so that none of its text reaches the C compiler. Without custom sections
// it has only those of its exports, and of its imports, which check_module() has found among the ABI's.
Result<> impose_names(wabt::Module& module) {
  std::erase_if(module.exports, [](wabt::Export* exported) {
    exported->name = internal_export_name(exported->name);
    return exported->name.empty();
  });
  for (wabt::Index index = module.num_func_imports; index < module.funcs.size(); ++index) {
    module.funcs[index]->name = fmt::format("$f{}", index);
    module.func_bindings.emplace(module.funcs[index]->name, wabt::Binding(index));
  }
  // wabt looks for the table of every element segment, even of one that only declares functions.
  if (module.tables.empty() && !module.elem_segments.empty())
    module.AppendField(std::make_unique<wabt::TableModuleField>());
  module.memories[0]->name = "$memory";
  module.memory_bindings.emplace("$memory", wabt::Binding(0));
  if (wabt::Failed(wabt::GenerateNames(&module)) || wabt::Failed(wabt::ApplyNames(&module))) {
    return fail(Code::bad_request, "invalid_wasm", "the module's definitions cannot be named");
  }
  return {};
}

// Of long template arguments, only a first one that is a plain name, as a stage's is.
std::string abridged(std::string_view arguments) {
  constexpr std::size_t kLongest = 64;
  if (arguments.size() <= kLongest && !arguments.contains('{') && !arguments.contains("..."))
    return std::string(arguments);
  const std::size_t end = arguments.find_first_of(",<{");
  return end <= kLongest && arguments[end] == ',' ? fmt::format("{}, ...", arguments.substr(0, end)) : "...";
}

// A C++ function's name without the template arguments that nobody can read, such as a column's name as numbers.
std::string readable(std::string_view name) {
  std::string shown;
  std::vector<std::size_t> starts;
  for (const char c : name) {
    if (c == '>' && !starts.empty()) {
      shown.replace(starts.back(), std::string::npos, abridged(std::string_view(shown).substr(starts.back())));
      starts.pop_back();
    }
    shown += c;
    if (c == '<') starts.push_back(shown.size());
  }
  return shown;
}

// The rows of a ThFunction array, with names from the name section where there is one.
std::string function_table(std::string_view wasm, const wabt::Module& module, std::vector<NamedSymbol> symbols) {
  wabt::Module named;
  const bool has_names = read_module(wasm, true, named).has_value();
  for (wabt::Index index = module.num_func_imports; index < module.funcs.size(); ++index) {
    symbols.push_back({fmt::format("w2c_g_f{}", index), index});
  }
  std::string table;
  for (const auto& [symbol, index] : symbols) {
    const bool has_name = has_names && !named.funcs[index]->name.empty();
    const std::string name = has_name ? named.funcs[index]->name.substr(1) : fmt::format("function {}", index);
    table += fmt::format("{{(const void*){}, \"", symbol);
    for (const char c : printable(readable(name))) table += fmt::format("\\{:03o}", static_cast<unsigned>(c));
    table += "\"},\n";
  }
  return table;
}

std::string glue_settings(const wabt::Module& module) {
  const auto exports = [&](std::string_view name) {
    return std::ranges::find(module.exports, name, &wabt::Export::name) != module.exports.end();
  };
  return fmt::format(
      "#define TH_HAS_IMPORTS {:d}\n#define TH_HAS_INITIALIZE {:d}\n#define TH_HAS_PREPARE {:d}\n"
      "#define TH_TABLE_SIZE {}\n",
      !module.imports.empty(), exports("initialize"), exports("prepare"),
      module.tables.empty() ? 0 : module.tables[0]->elem_limits.initial);
}

std::string text_of(wabt::MemoryStream& stream) {
  const auto& data = stream.output_buffer().data;
  return {data.begin(), data.end()};
}

// The header has a struct for each list of several results, and wasm2c defines v128 only after it.
std::string with_vector_type(const std::string& header) {
  return header.contains("v128") ? "#include <simde/wasm/simd128.h>\ntypedef simde_v128_t v128;\n" + header : header;
}

}  // namespace

Result<Sources> translate(std::string_view wasm) {
  TH_TRY(read_module(wasm, false, *std::make_unique<wabt::Module>()));
  wabt::Module module;
  TH_TRY(read_module(without_custom_sections(wasm), false, module));
  TH_TRY(check_module(module));
  TH_TRY(settle_nans(module));
  const std::string traces = TH_TRY(write_row_traces(module));
  TH_TRY(impose_names(module));

  wabt::MemoryStream body;
  wabt::MemoryStream header;
  if (wabt::Failed(wabt::WriteC({&body}, &header, &body, "guest.h", "", &module, {.module_name = "g"}))) {
    return fail(Code::bad_request, "invalid_wasm", "the module cannot be translated");
  }
  std::string source = text_of(body);
  for (const Rewrite& change : kRewrites) TH_TRY(rewrite(source, change));
  if (source.contains("SIMD_FORCE_READ")) TH_TRY(rewrite(source, kSimdRewrite));
  const TurnLoops loops = TH_TRY(write_turn_loops(module, source));
  source += glue_settings(module) + "#include \"glue.c\"\n";
  return Sources{{"guest.c", source},
                 {"guest.h", with_vector_type(text_of(header))},
                 {"loops.inc", loops.source},
                 {"traces.inc", traces},
                 {"functions.inc", function_table(wasm, module, loops.symbols)}};
}

}  // namespace th
