#include "cli/develop/library_checks.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>
#include <vector>

#include "base/format.h"

namespace th::develop {
namespace {

// What follows `std::` in the mangled name of the function that a line defines. It is empty unless the function has
// the library's ABI tag, which a service's own specialisation of std::hash lacks.
std::string_view library_name(std::string_view definition) {
  constexpr std::string_view kStd = "St3__2";
  std::string_view name = definition.substr(definition.find('@') + 1);
  name = name.substr(0, name.find('('));
  name.remove_prefix(std::min(name.find_first_not_of("\"_ZNKRO"), name.size()));
  return name.starts_with(kStd) && name.contains("B8f") ? name.substr(kStd.size()) : "";
}

// As duration_cast() and the random numbers do.
bool cuts_on_purpose(std::string_view name) {
  const std::string_view outermost = name.substr(0, name.find('I'));
  return name.starts_with("6chrono") || outermost.ends_with("_distribution") || outermost.ends_with("_engine") ||
         name.starts_with("19__clamp_to_integral");
}

struct Check {
  std::string function;
  std::string parameters;
  std::string arguments;
};

// An instruction such as `  %5 = fptosi double %4 to i32`, in the library's function of this name.
std::optional<Check> check_before(std::string_view instruction, std::string_view name) {
  std::vector<std::string_view> words;
  for (const auto word : std::views::split(instruction.substr(0, instruction.find(',')), ' ')) {
    if (!word.empty()) words.emplace_back(word.begin(), word.end());
  }
  if (words.size() < 7 || words[5] != "to") return std::nullopt;
  const auto [operation, from, value, to] = std::tie(words[2], words[3], words[4], words[6]);
  if ((operation == "fptosi" || operation == "fptoui") && !cuts_on_purpose(name)) {
    return Check{fmt::format("th_check_whole_{}", from), std::string(from), fmt::format("{} {}", from, value)};
  }
  // The SDK replaces value_or() for each built-in operand, but cannot name every Int<Lowest, Highest>.
  constexpr std::string_view kOptional = "8optionalI";
  if (operation != "trunc" || from != "i64" || !name.starts_with(kOptional) ||
      !name.substr(kOptional.size() + 1).starts_with("E8value_or") || !name.contains("9tallyhost3IntI")) {
    return std::nullopt;
  }
  const bool is_signed = std::string_view("acsil").contains(name[kOptional.size()]);
  return Check{"th_check_value_or", "i64, i32, i32",
               fmt::format("i64 {}, i32 {}, i32 {}", value, to.substr(1), is_signed ? 1 : 0)};
}

}  // namespace

std::string with_library_checks(std::string_view assembly) {
  std::string checked;
  std::set<std::string> declarations;
  std::string_view name;
  for (const auto part : std::views::split(assembly, '\n')) {
    const std::string_view line(part.begin(), part.end());
    if (line.starts_with("define ")) name = library_name(line);
    if (const auto check = !name.empty() && line.starts_with("  %") ? check_before(line, name) : std::nullopt) {
      checked += fmt::format("  call void @{}({})\n", check->function, check->arguments);
      if (!assembly.contains(fmt::format(" void @{}(", check->function)))
        declarations.insert(fmt::format("declare void @{}({})\n", check->function, check->parameters));
    }
    checked.append(line).push_back('\n');
  }
  for (const std::string& declaration : declarations) checked += declaration;
  return checked;
}

}  // namespace th::develop
