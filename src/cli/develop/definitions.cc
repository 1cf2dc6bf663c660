#include "cli/develop/definitions.h"

#include <ranges>
#include <set>

namespace th::develop {
namespace {

namespace fs = std::filesystem;

// The value of `name: value` or `name: "value"` in a line of metadata, or nothing. A string holds no quote.
std::string_view field(std::string_view line, std::string_view name) {
  for (const char before : {'(', ' '}) {
    const std::size_t at = line.find(fmt::format("{}{}: ", before, name));
    if (at == std::string_view::npos) continue;
    const std::string_view rest = line.substr(at + name.size() + 3);
    return rest.starts_with('"') ? rest.substr(1, rest.find('"', 1) - 1) : rest.substr(0, rest.find_first_of(",)"));
  }
  return {};
}

// The name by which the linker knows what this line defines, or nothing if it is private to its file.
std::string_view defined_name(std::string_view line) {
  if (line.contains("!DICompositeType(")) return line.contains("DIFlagFwdDecl") ? "" : field(line, "identifier");
  const bool function =
      line.contains("!DISubprogram(") && line.contains("DISPFlagDefinition") && !line.contains("DISPFlagLocalToUnit");
  const bool variable = line.contains("!DIGlobalVariable(") && line.contains("isLocal: false, isDefinition: true");
  if (!function && !variable) return {};
  const std::string_view mangled = field(line, "linkageName");
  return mangled.empty() ? field(line, "name") : mangled;
}

}  // namespace

Result<> Definitions::add(std::string_view assembly) {
  std::map<std::string_view, fs::path> own_files;  // By their numbers, such as "!7".
  std::set<std::string_view> local_scopes;
  std::vector<std::string_view> definitions;
  for (const auto part : std::views::split(assembly, '\n')) {
    const std::string_view line(part.begin(), part.end());
    if (!line.starts_with('!')) continue;
    const std::string_view number = line.substr(0, line.find(' '));
    if (line.contains("!DISubprogram(") || line.contains("!DILexicalBlock(")) local_scopes.insert(number);
    if (line.contains("!DIFile(")) {
      std::error_code ignored;
      const fs::path file = fs::weakly_canonical(fs::path(field(line, "directory")) / field(line, "filename"), ignored);
      const bool shared = file.parent_path().string().starts_with(sdk_.string()) || file.string().contains("/c++/v1/");
      if (!shared) own_files.emplace(number, file);
    } else if (!defined_name(line).empty()) {
      definitions.push_back(line);
    }
  }
  for (const std::string_view line : definitions) {
    const auto file = own_files.find(field(line, "file"));
    // A local static has no mangled name here. It clashes only if its function does.
    if (file == own_files.end() || local_scopes.contains(field(line, "scope"))) continue;
    const std::string place = fmt::format("{}:{}", file->second.string(), field(line, "line"));
    const auto [earlier, added] = places_.emplace(defined_name(line), place);
    if (added || earlier->second == place) continue;
    return fail(Code::bad_request, "defined_twice",
                "{} is defined at both {} and {}, and the service would use one for both. Rename one, put each in "
                "an unnamed namespace, or define it once in a header",
                field(line, "name"), earlier->second, place);
  }
  return {};
}

}  // namespace th::develop
