#include "cli/load/source_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include "ingest/formats/encoding.h"
#include "os/store/external_store.h"

namespace th::load {
namespace {

constexpr std::array<std::string_view, 2> kPackedExtensions{".gz", ".zst"};

}  // namespace

std::optional<std::string> name_of(const FileOptions& options, const std::string& path) {
  std::string name;
  if (const auto given = options.read.find("source"); given != options.read.end()) name = given->second;
  std::error_code ignored;
  if (name.empty() && path != "-" && std::filesystem::is_regular_file(path, ignored))
    name = std::filesystem::canonical(path, ignored);
  if (name.empty() && is_s3(path)) name = path;
  if (name.empty()) return std::nullopt;
  const bool prints = check_name(name, 0) && std::ranges::none_of(name, absl::ascii_iscntrl);
  return prints ? name : absl::CEscape(name);
}

std::string whole_path(const std::string& path) {
  std::error_code ignored;
  return is_s3(path) ? path
                     : std::filesystem::weakly_canonical(std::filesystem::absolute(path, ignored), ignored).string();
}

std::string unpacked_name(const std::string& name) {
  for (const std::string_view extension : kPackedExtensions) {
    if (name.size() > extension.size() && name.ends_with(extension))
      return name.substr(0, name.size() - extension.size());
  }
  return name;
}

std::vector<std::string> spellings_of(const std::string& name) {
  std::vector names{name};
  for (const std::string_view extension : {std::string_view(), kPackedExtensions[0], kPackedExtensions[1]}) {
    if (std::string other = unpacked_name(name).append(extension); other != name) names.push_back(std::move(other));
  }
  return names;
}

std::string retired_name(const std::string& first_name, std::uint64_t id) {
  const std::string suffix = fmt::format("@{:016x}", id);
  return first_name.ends_with(suffix) ? first_name : first_name + suffix;
}

std::map<std::string, SourceRecord> by_name(SourceRecords records) {
  std::map<std::string, SourceRecord> named;
  for (SourceRecord& record : records) named.emplace(auto(record.name), std::move(record));
  return named;
}

std::string shell_word(std::string_view text) {
  const auto is_plain = [](char c) { return absl::ascii_isalnum(c) || std::string_view("+-./:@_").contains(c); };
  if (!text.empty() && std::ranges::all_of(text, is_plain)) return std::string(text);
  return fmt::format("'{}'", absl::StrReplaceAll(std::string(text), {{"'", R"('\'')"}}));
}

std::string spell_options(const Query& options) {
  std::vector<std::string> flags;
  for (const auto& [name, value] : options)
    flags.push_back(fmt::format("{}{}{}", flag_of(name), value.empty() ? ' ' : '=', shell_word(value)));
  return flags.empty() ? "no options" : fmt::to_string(fmt::join(flags, " "));
}

}  // namespace th::load
