#include "cli/load/delta_log.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <charconv>
#include <nlohmann/json.hpp>
#include <set>

#include "base/contains.h"
#include "base/hash.h"
#include "cli/load/file_options.h"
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
    if (name.is_string()) types[absl::AsciiStrToLower(name.get<std::string>())] = type.is_string() ? type : "";
  }
  return types;
}

// An empty text is no value there either.
FolderValues partition_in(const json& action) {
  FolderValues partition;
  const json values = member(action, "/add/partitionValues");
  for (const auto& [column, value] : values.items()) {
    const std::string text = value.is_string() ? value.get<std::string>() : value.is_null() ? "" : value.dump();
    partition[column] = text.empty() ? std::nullopt : std::optional(text);
  }
  return partition;
}

bool has_vector(const json& action, const std::string& kind) {
  return !member(action, "/" + kind + "/deletionVector").is_null();
}

// As for a shallow clone.
bool lies_outside(const std::string& name) {
  return name.starts_with('/') || name.contains(":/") || ("/" + name).contains("/../");
}

// One action in each line.
Result<Bytes> read_actions(const std::string& path) {
  const Descriptor file = path.ends_with(".parquet") ? TH_TRY(open_path(path)) : Descriptor();
  const std::unique_ptr<Stream> text =
      file ? TH_TRY(convert_nested(file.get(),
                                   {"add.path", "add.partitionValues", "add.deletionVector.storageType", "sidecar.path",
                                    "metaData.id", "metaData.configuration", "metaData.schemaString",
                                    "protocol.minReaderVersion", "protocol.readerFeatures"}))
           : TH_TRY(open_input(path, nullptr)).text;
  Bytes lines;
  for (;;) {
    const Bytes more = TH_TRY(text->read(64_KiB));
    if (more.empty()) return lines;
    lines += more;
  }
}

Result<> for_each_line(std::string_view lines, Fn<void(const json&)> take) {
  for (const auto line : absl::StrSplit(absl::string_view(lines.data(), lines.size()), '\n', absl::SkipWhitespace())) {
    const json action = json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!action.is_object()) return fail(Code::bad_request, "lake_table", "it has a line that is no JSON object");
    take(action);
  }
  return {};
}

Result<> for_each_action(const std::string& path, Fn<void(const json&)> take) {
  const Result<Bytes> lines = read_actions(path);
  const Result<> read = lines ? for_each_line(*lines, std::move(take)) : std::unexpected(lines.error());
  return read ? read : explain(path, false, read.error());
}

// The state of a table after some of its versions.
class Replay {
 public:
  // The actions of one commit or checkpoint have no order. They may remove a file with one deletion vector, and add it
  // with another.
  Result<> add_version(const std::string& folder, std::vector<std::string> parts) {
    std::set<std::string> added;
    for (std::size_t at = 0, listed = parts.size(); at < parts.size(); ++at) {
      const auto take = [&](const json& action) {
        if (const auto sidecar = path_in(action, "sidecar"); sidecar && at < listed)
          parts.push_back("_sidecars/" + sidecar->substr(sidecar->rfind('/') + 1));
        if (member(action, "/metaData").is_object()) metadata_ = action["metaData"];
        if (member(action, "/protocol").is_object()) protocol_ = action["protocol"];
        if (const auto name = path_in(action, "remove"); name && !added.contains(*name)) remove(*name);
        if (const auto name = path_in(action, "add")) add(*added.insert(*name).first, action);
      };
      TH_TRY(for_each_action(folder + "/" + parts[at], take));
    }
    return {};
  }

  Result<DeltaSnapshot> finish(const std::string& root, std::uint64_t version) && {
    if (const std::string why = obstacle(); !why.empty())
      return fail(Code::bad_request, "lake_table", "the Delta table {} {} export it to plain files", root, why);
    const json id = member(metadata_, "/id");
    return DeltaSnapshot{root, id.is_string() ? id.get<std::string>() : "", version, std::move(files_),
                         column_types(member(metadata_, "/schemaString"))};
  }

 private:
  void remove(const std::string& name) {
    files_.erase(name);
    with_vectors_.erase(name);
  }

  void add(const std::string& name, const json& action) {
    remove(name);
    files_[name] = partition_in(action);
    if (has_vector(action, "add")) with_vectors_.insert(name);
  }

  std::string obstacle() const {
    constexpr std::array<std::string_view, 10> kHarmlessFeatures{
        "columnMapping", "deletionVectors",     "timestampNtz", "typeWidening",        "typeWidening-preview",
        "v2Checkpoint",  "vacuumProtocolCheck", "variantType",  "variantType-preview", "variantShredding"};
    if (const json mode = member(metadata_, "/configuration/delta.columnMapping.mode");
        !mode.is_null() && mode != "none")
      return "maps its column names, which cannot be read;";
    if (!with_vectors_.empty())
      return "has deletion vectors, which cannot be read; run REORG TABLE with APPLY (PURGE) on it, or";
    if (const json version = member(protocol_, "/minReaderVersion"); version.is_number() && version > 3)
      return fmt::format("needs a reader of version {}, which this is not;", version.dump());
    for (const json& feature : member(protocol_, "/readerFeatures")) {
      if (!feature.is_string() || !contains(kHarmlessFeatures, feature.get<std::string>()))
        return fmt::format("has the feature {}, which cannot be read;", feature.dump());
    }
    if (std::ranges::any_of(files_, [](const auto& file) { return lies_outside(file.first); }))
      return "has files outside its folder, which are not read;";
    return "";
  }

  DeltaFiles files_;
  std::set<std::string> with_vectors_;
  json metadata_;
  json protocol_;
};

// The files to read, by version. A checkpoint is V.checkpoint.parquet, V.checkpoint.UUID.json or .parquet, or all of
// V.checkpoint.PART.PARTS.parquet.
struct Listing {
  Listing(const std::vector<std::string>& names, std::uint64_t most_version) {
    std::map<std::pair<std::uint64_t, std::uint64_t>, std::vector<std::string>> checkpoints;
    for (const std::string& name : names) {
      const std::vector<std::string> words = absl::StrSplit(name, '.');
      std::uint64_t version = 0;
      std::uint64_t parts = 1;
      if (!absl::SimpleAtoi(words[0], &version) || (words.back() != "json" && words.back() != "parquet")) continue;
      if (version > most_version) continue;
      if (words.size() == 2 && words[1] == "json") versions[version] = {name};
      if (words.size() > 2 && words[1] == "checkpoint" && (words.size() < 5 || absl::SimpleAtoi(words[3], &parts)))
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

// The commits up to this version, back to a checkpoint in one file or to the first that is left.
Result<std::vector<std::string>> seek_backwards(const std::string& folder, std::uint64_t version) {
  for (std::vector<std::string> names;; --version) {
    const std::string checkpoint = fmt::format("{:020}.checkpoint.parquet", version);
    const bool has_checkpoint = TH_TRY(is_there(fmt::format("{}/{}", folder, checkpoint)));
    if (!has_checkpoint && !TH_TRY(is_there(folder + "/" + commit_name(version)))) return names;
    names.push_back(has_checkpoint ? checkpoint : commit_name(version));
    if (has_checkpoint || version == 0) return names;
  }
}

Result<std::vector<std::string>> names_in_log(const std::string& folder, std::uint64_t most_version) {
  const auto listed = list_folder(folder);
  if (listed || listed.error().reason != kS3Forbids) return TH_TRY(listed).value_or(std::vector<std::string>());
  json last;
  if (const std::string path = folder + "/_last_checkpoint"; TH_TRY(is_there(path)))
    TH_TRY(for_each_action(path, [&last](const json& line) { last = line; }));
  std::vector<std::string> names;
  std::uint64_t next = 0;
  if (const json version = member(last, "/version"); version.is_number_unsigned()) {
    if (version.get<std::uint64_t>() > most_version) return seek_backwards(folder, most_version);
    names = TH_TRY(seek_checkpoint(folder, version.get<std::uint64_t>(), last));
    next = version.get<std::uint64_t>() + 1;
  }
  for (; TH_TRY(is_there(folder + "/" + commit_name(next))); ++next) names.push_back(commit_name(next));
  if (names.empty()) return std::unexpected(listed.error());
  return names;
}

}  // namespace

Result<DeltaSnapshot> DeltaSnapshot::read(const std::string& root, std::uint64_t most_version) {
  const std::string folder = root + "/_delta_log";
  const Listing listing(TH_TRY(names_in_log(folder, most_version)), most_version);
  if (listing.versions.empty()) return fail(Code::bad_request, "lake_table", "the Delta table {} has no commit", root);
  Replay replay;
  std::uint64_t next = listing.first_version;
  for (const auto& [version, parts] : listing.versions) {
    if (version != next) return fail(Code::bad_request, "lake_table", "{} lacks {}", folder, commit_name(next));
    TH_TRY(replay.add_version(folder, parts));
    ++next;
  }
  return std::move(replay).finish(root, next - 1);
}

Result<std::optional<DeltaCommit>> DeltaCommit::read(const std::string& root, std::uint64_t version) {
  const std::string path = root + "/_delta_log/" + commit_name(version);
  if (!TH_TRY(is_there(path))) return std::nullopt;
  const Result<Bytes> text = read_actions(path);
  Result<DeltaCommit> commit = text ? parse(*text) : std::unexpected(text.error());
  if (!commit) return explain(path, false, commit.error());
  return *std::move(commit);
}

Result<DeltaCommit> DeltaCommit::parse(std::string_view text) {
  DeltaCommit commit{.hash = checksum(text)};
  bool moves_out = false;
  bool moves_in = false;
  const auto take = [&](const json& action) {
    if (member(action, "/commitInfo/operation") == "RESTORE") commit.restores = true;
    if (path_in(action, "remove")) (member(action, "/remove/dataChange") == false ? moves_out : commit.deletes) = true;
    const std::optional<std::string> name = path_in(action, "add");
    if (!name) return;
    if (has_vector(action, "add") || lies_outside(*name)) commit.deletes = true;
    if (member(action, "/add/dataChange") == false) {
      moves_in = true;
    } else {
      commit.appended[*name] = partition_in(action);
    }
  };
  TH_TRY(for_each_line(text, take));
  if (moves_out && (!moves_in || !commit.appended.empty())) commit.deletes = true;
  return commit;
}

}  // namespace th::load
