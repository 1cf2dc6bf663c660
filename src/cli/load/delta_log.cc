#include "cli/load/delta_log.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "cli/load/input.h"
#include "cli/load/places.h"

namespace th::load {
namespace {

using nlohmann::json;

// The log spells a path as a URI, from the table's folder.
std::string unescape(std::string_view uri) {
  std::string path;
  for (; !uri.empty(); uri.remove_prefix(1)) {
    unsigned char byte = 0;
    const bool escaped = uri.size() > 2 && uri.front() == '%' &&
                         std::from_chars(uri.begin() + 1, uri.begin() + 3, byte, 16).ptr == uri.begin() + 3;
    path += escaped ? static_cast<char>(byte) : uri.front();
    if (escaped) uri.remove_prefix(2);
  }
  return path;
}

// Null if there is none.
json member(const json& action, const std::string& place) {
  const json::json_pointer pointer(place);
  return action.contains(pointer) ? action[pointer] : json();
}

std::optional<std::string> path_in(const json& action, const std::string& kind) {
  const json path = member(action, "/" + kind + "/path");
  return path.is_string() ? std::optional(unescape(path.get<std::string>())) : std::nullopt;
}

void note_layout(const json& action, DeltaLog& log) {
  if (member(action, "/metaData").is_object()) {
    const json mode = member(action, "/metaData/configuration/delta.columnMapping.mode");
    log.maps_columns = !mode.is_null() && mode != "none";
    log.partition_columns.clear();
    for (const json& name : member(action, "/metaData/partitionColumns")) {
      if (name.is_string()) log.partition_columns.insert(name.get<std::string>());
    }
  }
  const json values = member(action, "/add/partitionValues");
  for (const auto& value : values.items()) log.partition_columns.insert(value.key());
}

// One action in each line.
Result<Bytes> read_actions(const std::string& path) {
  const Descriptor file = path.ends_with(".json") ? Descriptor() : TH_TRY(open_path(path));
  const std::unique_ptr<Stream> text =
      file ? TH_TRY(convert_nested(file.get(), {"add.path", "add.partitionValues", "add.deletionVector.storageType",
                                                "remove.path", "remove.deletionVector.storageType", "sidecar.path",
                                                "metaData.configuration", "metaData.partitionColumns"}))
           : TH_TRY(open_input(path, nullptr)).text;
  Bytes lines;
  for (;;) {
    const Bytes more = TH_TRY(text->read(64_KiB));
    if (more.empty()) return lines;
    lines += more;
  }
}

// The actions of one commit or checkpoint have no order, and may remove a file with one deletion vector and add it with
// another.
Result<> replay(const std::string& folder, std::vector<std::string> parts, DeltaLog& log) {
  std::set<std::string> added_whole;
  for (std::size_t at = 0, listed = parts.size(); at < parts.size(); ++at) {
    const std::string path = folder + "/" + parts[at];
    const Result<Bytes> lines = read_actions(path);
    if (!lines) return fail(lines.error().code, lines.error().reason, "{}: {}", path, lines.error().detail);
    for (const auto line : absl::StrSplit(*lines, '\n', absl::SkipWhitespace())) {
      const json action = json::parse(line, nullptr, /*allow_exceptions=*/false);
      if (!action.is_object())
        return fail(Code::bad_request, "lake_table", "{} has a line that is no JSON object", path);
      note_layout(action, log);
      if (const auto sidecar = path_in(action, "sidecar"); sidecar && at < listed)
        parts.push_back("_sidecars/" + sidecar->substr(sidecar->rfind('/') + 1));
      for (const std::string kind : {"add", "remove"}) {
        const std::optional<std::string> name = path_in(action, kind);
        if (!name) continue;
        log.files[*name] = Liveness::doubtful;
        if (!member(action, "/" + kind + "/deletionVector").is_null()) continue;
        added_whole.erase(*name);
        if (kind == "add") added_whole.insert(*name);
      }
    }
  }
  for (const std::string& name : added_whole) log.files[name] = Liveness::live;
  return {};
}

// The files to read, by version. A checkpoint is V.checkpoint.parquet, V.checkpoint.UUID.json or .parquet, or all of
// V.checkpoint.PART.PARTS.parquet.
struct Listing {
  explicit Listing(const std::vector<std::string>& names) {
    std::map<std::pair<std::uint64_t, std::uint64_t>, std::vector<std::string>> checkpoints;
    for (const std::string& name : names) {
      const std::vector<std::string> words = absl::StrSplit(name, '.');
      std::uint64_t version = 0;
      std::uint64_t parts = 1;
      if (!absl::SimpleAtoi(words[0], &version) || (words.back() != "json" && words.back() != "parquet")) continue;
      if (words.size() == 2 && words[1] == "json") versions[version] = {name};
      if (words[1] == "checkpoint" && (words.size() < 5 || absl::SimpleAtoi(words[3], &parts)))
        checkpoints[{version, parts}].push_back(name);
    }
    std::erase_if(checkpoints, [](const auto& one) { return one.second.size() < one.first.second; });
    if (checkpoints.empty()) return;
    auto& [key, files] = *checkpoints.rbegin();
    files.resize(key.second);  // Two writers may each have made one.
    first_version = key.first;
    versions.erase(versions.begin(), versions.lower_bound(first_version));
    versions[first_version] = files;
  }

  std::uint64_t first_version = 0;
  std::map<std::uint64_t, std::vector<std::string>> versions;
};

}  // namespace

Result<DeltaLog> DeltaLog::read(const std::string& folder) {
  const Listing listing(TH_TRY(list_folder(folder)).value_or(std::vector<std::string>()));
  DeltaLog log{.next_version = listing.first_version};
  for (const auto& [version, parts] : listing.versions) {
    if (std::exchange(log.next_version, version + 1) != version) {
      log.has_gap = true;
      log.files.clear();
    }
    TH_TRY(replay(folder, parts, log));
  }
  return log;
}

Liveness DeltaLog::liveness_of(const std::string& name) const {
  const auto found = files.find(name);
  return found != files.end() ? found->second : has_gap ? Liveness::doubtful : Liveness::uncommitted;
}

}  // namespace th::load
