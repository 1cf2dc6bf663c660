#include "cli/load/named_files.h"

#include <absl/time/clock.h>

#include <deque>
#include <future>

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

std::string make_up_name() {
  constexpr std::size_t kHexDigits = 12;
  return fmt::format("{}{}-{}", kPipePrefix, absl::FormatTime("%Y%m%dT%H%M%SZ", absl::Now(), absl::UTCTimeZone()),
                     make_secret().substr(0, kHexDigits));
}

std::optional<SourceRecord> first_named(std::span<const std::string> names,
                                        const std::map<std::string, SourceRecord>& records) {
  const auto name = std::ranges::find_if(names, [&](const std::string& one) { return records.contains(one); });
  return name != names.end() ? std::optional(records.at(*name)) : std::nullopt;
}

struct Naming {
  std::string name;
  bool is_made_up = false;
  std::optional<SourceRecord> record;
};

Result<std::vector<Naming>> name_files(Client& client, const RemoteTable& table, const FileOptions& options,
                                       std::span<const std::string> paths) {
  const bool is_given = options.read.contains("source");
  std::vector<Naming> namings;
  std::vector<std::vector<std::string>> spellings;
  std::vector<std::string> sought;
  for (const std::string& path : paths) {
    const std::optional<std::string> name = name_of(options, path);
    namings.push_back({!name ? make_up_name() : is_given ? *name : unpacked_name(*name), !name});
    spellings.push_back(name && !is_given ? spellings_of(*name) : std::vector{namings.back().name});
    sought.insert(sought.end(), spellings.back().begin(), spellings.back().end());
  }
  const std::map<std::string, SourceRecord> records = by_name(TH_TRY(table.find_sources(client, sought)));
  for (std::size_t at = 0; at < paths.size(); ++at) {
    Naming& naming = namings[at];
    naming.record = first_named(spellings[at], records);
    if (naming.record) naming.name = naming.record->name;
  }
  return namings;
}

}  // namespace

std::uint64_t NamedFile::inode() const {
  return name.starts_with('/') && name == unpacked_name(whole_path(file.path())) ? file.snapshot().inode() : 0;
}

Result<std::vector<NamedFile>> check_files(Client& client, const RemoteTable& table, const Reading& reading,
                                           std::span<const std::string> paths, const CheckFile& check) {
  const std::vector<Naming> namings = TH_TRY(name_files(client, table, reading.file, paths));
  std::vector<NamedFile> files;
  std::deque<std::pair<const Naming*, std::future<Result<std::optional<CheckedFile>>>>> checks;
  const auto take_until = [&](std::size_t left) -> Result<> {
    for (; checks.size() > left; checks.pop_front()) {
      const Naming& naming = *checks.front().first;
      if (std::optional<CheckedFile> file = TH_TRY(checks.front().second.get()))
        files.push_back({*std::move(file), naming.name, naming.is_made_up, naming.record});
    }
    return {};
  };
  for (std::size_t at = 0; at < paths.size(); ++at) {
    const auto run = [&, at] -> Result<std::optional<CheckedFile>> {
      const std::optional<SourceRecord>& earlier = namings[at].record;
      if (check) return check(paths[at], earlier);
      return TH_TRY(CheckedFile::check(table.schema(), reading, paths[at], earlier ? earlier->rows : 0));
    };
    const bool beside_others = !reading.follows && is_small_file(paths[at]);
    checks.emplace_back(&namings[at], std::async(beside_others ? std::launch::async : std::launch::deferred, run));
    TH_TRY(take_until(beside_others ? kSmallFilesAtOnce - 1 : 0));
  }
  TH_TRY(take_until(0));
  return files;
}

Result<SourceRecords> find_related(Client& client, const RemoteTable& table, std::span<const NamedFile> files) {
  std::vector<std::string> names;
  std::set<std::uint64_t> first_rows;
  for (const NamedFile& one : files) {
    names.push_back(one.name);
    if (one.file.rows() == 0) continue;
    first_rows.merge(table.may_have_gained_columns() ? one.file.first_rows()
                                                     : std::set{one.file.first_row(kMaxColumns)});
  }
  SourceRecords related = TH_TRY(table.find_sources(client, names, std::vector(first_rows.begin(), first_rows.end())));
  names.clear();
  for (const SourceRecord& record : related) {
    if (record.copy_of) names.insert(names.end(), {*record.copy_of, retired_name(*record.copy_of, record.ticket.id)});
  }
  std::ranges::move(TH_TRY(table.find_sources(client, names)), std::back_inserter(related));
  return related;
}

Result<SourceRecord> find_named(Client& client, const RemoteTable& table, const std::string& name) {
  std::vector<std::string> names = spellings_of(whole_path(name));
  names.insert(names.begin(), name);
  const std::optional<SourceRecord> found = first_named(names, by_name(TH_TRY(table.find_sources(client, names))));
  if (found && name != kAdoptionMark) return *found;
  return fail(Code::not_found, "unknown_source", "table {0} has no source {1}; `tallyhost source list {0}` shows them",
              table.name(), shell_word(name));
}

SourceTicket new_ticket() { return {strong_hash(make_secret()) | 1U, 1}; }

}  // namespace th::load
