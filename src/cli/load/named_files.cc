#include "cli/load/named_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/time/clock.h>

#include <deque>
#include <future>

#include "cli/load/places.h"
#include "ingest/formats/encoding.h"
#include "os/net/secret.h"

namespace th::load {
namespace {

namespace fs = std::filesystem;

// The pieces of a larger file are checked side by side instead.
constexpr std::size_t kSmallFilesAtOnce = 4;

bool is_small_file(const std::string& path) {
  std::error_code ignored;
  return path != "-" && fs::file_size(path, ignored) <= 8_MiB;
}

}  // namespace

std::optional<std::string> name_of(const Reading& reading, const std::string& path) {
  std::string name;
  if (const auto given = reading.file.read.find("source"); given != reading.file.read.end()) name = given->second;
  std::error_code ignored;
  if (name.empty() && path != "-" && fs::is_regular_file(path, ignored)) name = fs::canonical(path, ignored);
  if (name.empty() && is_s3(path)) name = path;
  if (name.empty()) return std::nullopt;
  const bool prints = check_name(name, 0) && std::ranges::none_of(name, absl::ascii_iscntrl);
  return prints ? name : absl::CEscape(name);
}

namespace {

std::string make_up_name() {
  constexpr std::size_t kHexDigits = 12;
  return fmt::format("pipe-{}-{}", absl::FormatTime("%Y%m%dT%H%M%SZ", absl::Now(), absl::UTCTimeZone()),
                     make_secret().substr(0, kHexDigits));
}

std::unexpected<Error> needs_adoption(const RemoteTable& table) {
  return fail(Code::conflict, "unknown_files",
              "table {0} is from a release that kept no record of its files, so a file that it holds could be stored "
              "twice. Say once which files it holds, with `tallyhost source adopt {0} FILE...`, or run `tallyhost "
              "source adopt {0} --none` if none of them will be loaded again. Nothing was stored",
              table.name());
}

}  // namespace

Result<std::vector<NamedFile>> check_files(Client& client, const RemoteTable& table, const Reading& reading,
                                           std::span<const std::string> paths, UnknownFiles unknown_files,
                                           const CheckFile& check) {
  std::vector<std::string> names;
  std::vector<bool> made_up;
  for (const std::string& path : paths) {
    const std::optional<std::string> name = name_of(reading, path);
    names.push_back(name ? *name : make_up_name());
    made_up.push_back(!name);
  }
  names.emplace_back(kAdoptionMark);
  std::map<std::string, std::optional<SourceRecord>> records;
  for (const SourceRecord& record : TH_TRY(table.find_sources(client, names))) records[record.name] = record;
  const bool refuses = unknown_files == UnknownFiles::refuse && !records[names.back()];

  std::vector<NamedFile> files;
  std::deque<std::pair<std::size_t, std::future<Result<std::optional<CheckedFile>>>>> checks;
  const auto take_until = [&](std::size_t left) -> Result<> {
    for (; checks.size() > left; checks.pop_front()) {
      const std::size_t at = checks.front().first;
      std::optional<CheckedFile> file = TH_TRY(checks.front().second.get());
      if (!file) continue;
      if (refuses && file->rows() > 0) return needs_adoption(table);
      files.push_back({*std::move(file), names[at], made_up[at], records[names[at]]});
    }
    return {};
  };
  for (std::size_t at = 0; at < paths.size(); ++at) {
    const auto run = [&, at, earlier = records[names[at]]] -> Result<std::optional<CheckedFile>> {
      if (check) return check(paths[at], earlier);
      return TH_TRY(CheckedFile::check(table.schema(), reading, paths[at], earlier ? earlier->rows : 0));
    };
    const bool beside_others = !reading.follows && is_small_file(paths[at]);
    checks.emplace_back(at, std::async(beside_others ? std::launch::async : std::launch::deferred, run));
    TH_TRY(take_until(beside_others ? kSmallFilesAtOnce - 1 : 0));
  }
  TH_TRY(take_until(0));
  return files;
}

Result<SourceRecords> find_related(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                                   bool of_logs) {
  std::vector<std::string> names;
  std::set<std::uint64_t> first_rows;
  for (const NamedFile& one : files) {
    names.push_back(one.name);
    if (one.file.rows() == 0) continue;
    first_rows.merge(table.may_have_gained_columns() ? one.file.first_rows()
                                                     : std::set{one.file.first_row(kMaxColumns)});
  }
  SourceRecords related = TH_TRY(table.find_sources(client, names, std::vector(first_rows.begin(), first_rows.end())));
  // Logs, and files with keys, often begin with the same row, and FindSources gives only some records of a first row.
  const auto has_hidden_rivals = [&](const NamedFile& one) {
    if (one.file.rows() == 0 || !(one.file.numbered() ? of_logs : one.file.is_followed()) ||
        one.file.passed_bytes() != TextSum())
      return false;
    const std::set<std::uint64_t> own = one.file.first_rows();
    return std::cmp_greater_equal(
        std::ranges::count_if(related, [&](const auto& other) { return own.contains(other.first_row); }),
        FindSources::kMostAlike);
  };
  if (std::ranges::any_of(files, has_hidden_rivals)) {
    std::ranges::copy_if(
        TH_TRY(table.all_sources(client)), std::back_inserter(related), [&](const SourceRecord& other) {
          return first_rows.contains(other.first_row) && (!other.numbers_rows() || other.origin->inode != 0);
        });
  }
  names.clear();
  for (const SourceRecord& record : related) {
    if (record.copy_of) names.insert(names.end(), {*record.copy_of, retired_name(*record.copy_of, record.ticket.id)});
  }
  std::ranges::move(TH_TRY(table.find_sources(client, names)), std::back_inserter(related));
  return related;
}

std::string retired_name(const std::string& first_name, std::uint64_t id) {
  const std::string suffix = fmt::format("@{:016x}", id);
  return first_name.ends_with(suffix) ? first_name : first_name + suffix;
}

Result<SourceRecord> find_named(Client& client, const RemoteTable& table, const std::string& name) {
  std::error_code ignored;
  for (const std::string& spelling : {name, fs::weakly_canonical(fs::absolute(name, ignored), ignored).string()}) {
    const SourceRecords found = TH_TRY(table.find_sources(client, {&spelling, 1}));
    if (!found.empty() && spelling != kAdoptionMark) return found.front();
  }
  return fail(Code::not_found, "unknown_source", "table {0} has no source {1}; `tallyhost source list {0}` shows them",
              table.name(), shell_word(name));
}

std::string shell_word(std::string_view text) {
  const auto is_plain = [](char c) { return absl::ascii_isalnum(c) || std::string_view("+-./:@_").contains(c); };
  if (!text.empty() && std::ranges::all_of(text, is_plain)) return std::string(text);
  return fmt::format("'{}'", absl::StrReplaceAll(std::string(text), {{"'", R"('\'')"}}));
}

}  // namespace th::load
