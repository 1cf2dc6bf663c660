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

std::map<std::string, std::string> column_types(const json& schema_text) {
  std::map<std::string, std::string> types;
  if (!schema_text.is_string()) return types;
  const json schema = json::parse(schema_text.get<std::string>(), nullptr, /*allow_exceptions=*/false);
  for (const json& field : member(schema, "/fields")) {
    const json name = member(field, "/name");
    const json type = member(field, "/type");
    if (name.is_string() && type.is_string()) types[name] = type;
  }
  return types;
}

void note_layout(const json& action, DeltaLog& log) {
  if (member(action, "/metaData").is_object()) {
    const json mode = member(action, "/metaData/configuration/delta.columnMapping.mode");
    log.maps_columns = !mode.is_null() && mode != "none";
    log.partition_columns.clear();
    for (const json& name : member(action, "/metaData/partitionColumns")) {
      if (name.is_string()) log.partition_columns.insert(name.get<std::string>());
    }
    log.column_types = column_types(member(action, "/metaData/schemaString"));
  }
  const json values = member(action, "/add/partitionValues");
  for (const auto& [column, value] : values.items()) {
    log.partition_columns.insert(column);
    if (value.is_string() && value.get<std::string>().ends_with('Z'))
      log.values_in_utc[{path_in(action, "add").value_or(""), column}] = value;
  }
}

// One action in each line.
Result<Bytes> read_actions(const std::string& path) {
  const Descriptor file = path.ends_with(".parquet") ? TH_TRY(open_path(path)) : Descriptor();
  const std::unique_ptr<Stream> text =
      file ? TH_TRY(convert_nested(file.get(),
                                   {"add.path", "add.partitionValues", "add.deletionVector.storageType", "remove.path",
                                    "remove.deletionVector.storageType", "sidecar.path", "metaData.configuration",
                                    "metaData.partitionColumns", "metaData.schemaString"}))
           : TH_TRY(open_input(path, nullptr)).text;
  Bytes lines;
  for (;;) {
    const Bytes more = TH_TRY(text->read(64_KiB));
    if (more.empty()) return lines;
    lines += more;
  }
}

Result<> for_each_action(const std::string& path, Fn<void(const json&)> take) {
  const Result<Bytes> lines = read_actions(path);
  if (!lines) return fail(lines.error().code, lines.error().reason, "{}: {}", path, lines.error().detail);
  for (const auto line : absl::StrSplit(*lines, '\n', absl::SkipWhitespace())) {
    const json action = json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!action.is_object()) return fail(Code::bad_request, "lake_table", "{} has a line that is no JSON object", path);
    take(action);
  }
  return {};
}

// The actions of one commit or checkpoint have no order, and may remove a file with one deletion vector and add it with
// another.
Result<> replay(const std::string& folder, std::vector<std::string> parts, DeltaLog& log) {
  std::set<std::string> added_whole;
  for (std::size_t at = 0, listed = parts.size(); at < parts.size(); ++at) {
    const auto take = [&](const json& action) {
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
    };
    TH_TRY(for_each_action(folder + "/" + parts[at], take));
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

std::string commit_name(std::uint64_t version) { return fmt::format("{:020}.json", version); }

// The files of the checkpoint that _last_checkpoint describes, as far as they are there.
Result<std::vector<std::string>> seek_checkpoint(const std::string& folder, std::uint64_t version, const json& last) {
  if (const auto path = path_in(last, "v2Checkpoint")) return std::vector{path->substr(path->rfind('/') + 1)};
  const json parts = member(last, "/parts");
  std::vector<std::string> names;
  for (std::uint64_t part = 1; parts.is_number_unsigned() && part <= parts.get<std::uint64_t>(); ++part) {
    std::string name =
        fmt::format("{:020}.checkpoint.{:010}.{:010}.parquet", version, part, parts.get<std::uint64_t>());
    if (!TH_TRY(is_there(fmt::format("{}/{}", folder, name)))) break;
    names.push_back(std::move(name));
  }
  if (names.empty()) names.push_back(fmt::format("{:020}.checkpoint.parquet", version));
  return names;
}

Result<std::vector<std::string>> names_in_log(const std::string& folder) {
  const auto listed = list_folder(folder);
  if (listed || listed.error().reason != kS3Forbids) return TH_TRY(listed).value_or(std::vector<std::string>());
  json last;
  if (const std::string path = folder + "/_last_checkpoint"; TH_TRY(is_there(path)))
    TH_TRY(for_each_action(path, [&last](const json& line) { last = line; }));
  std::vector<std::string> names;
  std::uint64_t next = 0;
  if (const json version = member(last, "/version"); version.is_number_unsigned()) {
    names = TH_TRY(seek_checkpoint(folder, version.get<std::uint64_t>(), last));
    next = version.get<std::uint64_t>() + 1;
  }
  for (; TH_TRY(is_there(folder + "/" + commit_name(next))); ++next) names.push_back(commit_name(next));
  if (names.empty()) return std::unexpected(listed.error());
  return names;
}

}  // namespace

Result<DeltaLog> DeltaLog::read(const std::string& folder) {
  const Listing listing(TH_TRY(names_in_log(folder)));
  DeltaLog log{.has_checkpoint = listing.first_version > 0, .next_version = listing.first_version};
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

Result<std::optional<DeltaCommit>> DeltaCommit::read(const std::string& folder, std::uint64_t version) {
  const std::string path = folder + "/" + commit_name(version);
  if (!TH_TRY(is_there(path))) return std::nullopt;
  DeltaCommit commit;
  const auto take = [&commit](const json& action) {
    if (const auto name = path_in(action, "add")) commit.added[*name] = member(action, "/add/dataChange") != false;
    if (const auto name = path_in(action, "remove"))
      commit.removed[*name] = member(action, "/remove/dataChange") != false;
    if (member(action, "/commitInfo/operation") == "RESTORE") commit.restores = true;
  };
  TH_TRY(for_each_action(path, take));
  return commit;
}

}  // namespace th::load
