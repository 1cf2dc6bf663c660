#include "cli/arguments.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <span>

namespace th {
namespace {

std::string as_decimal(std::string& number) {
  if (number.empty() || !std::ranges::all_of(number, absl::ascii_isdigit)) return "it takes only the digits 0 to 9";
  number.erase(0, std::min(number.find_first_not_of('0'), number.size() - 1));
  return "";
}

void take_decimals_only(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const std::string type = option->get_type_name();
    if (option->get_expected_min() > 0 && (type.starts_with("UINT") || type.starts_with("INT")))
      option->transform(CLI::Validator(as_decimal, ""));
  }
  for (CLI::App* command : app.get_subcommands({})) take_decimals_only(*command);
}

}  // namespace

void parse_arguments(CLI::App& app, int count, char** arguments) {
  std::vector<std::string> words;
  bool options_ended = false;
  for (const std::string_view word : std::span(arguments, static_cast<std::size_t>(count)).subspan(1)) {
    options_ended = options_ended || word == "--";
    if (word.starts_with("--") && word.contains('\n') && std::ranges::count(words, "query") != 0) {
      words.push_back(' ' + std::string(word));  // SQL that opens with a comment.
    } else if (options_ended || !word.starts_with("--") || word.find('=') != word.size() - 1) {
      words.emplace_back(word);
    } else if (word == "--null=") {
      words.insert(words.end(), {"--null", ""});
    } else {
      throw CLI::ValidationError(std::string(word.substr(0, word.size() - 1)), "it is empty");
    }
  }
  take_decimals_only(app);
  std::ranges::reverse(words);
  app.parse(words);
}

}  // namespace th
