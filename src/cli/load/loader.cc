#include "cli/load/loader.h"

#include <absl/time/clock.h>
#include "cli/load/folder_order.h"

#include "cli/load/progress.h"
#include "cli/load/realignment.h"
#include "cli/load/refill.h"
#include "cli/load/replacement.h"

namespace th::load {
namespace {

using enum Plan::Action;

// Each try that fails has lost to another command, so this many loads of one file may start at once.
constexpr int kMostTries = 16;
// Fewer rows, about one piece, need only one connection.
constexpr std::uint64_t kManyRows = 100'000;
// For a record's reading, if its loaded rows were not all read as it says.
constexpr ReadingEnd kMixedReading{.reading = 1};

std::unexpected<Error> overtaken(const NamedFile& named) {
  auto refusal =
      refuse_file(named.file.path(), "another command has changed its source while it was being read; load it again");
  refusal.error().reason = kSourceChanged;
  return refusal;
}

// A log may be there both plain and packed, or also under a link. The longest stands for all of its name.
Result<std::map<std::string, const NamedFile*>> longest_by_name(std::span<const NamedFile> files) {
  std::map<std::string, const NamedFile*> longest;
  for (const NamedFile& named : files) {
    const NamedFile*& one = longest[named.name];
    if (one == nullptr || named.file.rows() >= one->file.rows()) one = &named;
  }
  for (const NamedFile& named : files) {
    const CheckedFile& other = longest.at(named.name)->file;
    if (&other == &named.file || named.file.rows() == 0) continue;
    const bool reads_folders = Query(other.options())["folders"] == "columns";
    const bool has_same_folders = !reads_folders || folder_values(other.path()) == folder_values(named.file.path());
    if (has_same_folders && TH_TRY(has_text_of(other, named.file))) continue;
    return refuse_file(named.file.path(),
                       fmt::format("it is the source {}, like {}, but has other rows. Give one of them another name",
                                   shell_word(named.name), other.path()));
  }
  return longest;
}

Result<std::vector<NamedFile>> check_all(Client& client, const RemoteTable& table, const Loading& loading,
                                         std::span<const std::string> paths, bool needs_all_rows) {
  const Reading& reading = loading.reading;
  const auto check = [&](const std::string& path,
                         const std::optional<SourceRecord>& earlier) -> Result<std::optional<CheckedFile>> {
    if (earlier && !needs_all_rows) return CheckedFile::check_grown(table.schema(), reading, path, *earlier);
    return CheckedFile::check(table.schema(), reading, path, earlier ? earlier->rows : 0);
  };
  std::vector<NamedFile> files = TH_TRY(check_files(client, table, reading, paths, check));
  for (const NamedFile& named : files) {
    if (const std::uint64_t lines = named.file.title_lines())
      fmt::print(stderr, "{}: lines above the header that are taken for a title: {}\n", named.file.path(), lines);
    if (named.file.skips_a_line())
      fmt::print(stderr, "{}: its last line has no line end, and is left out\n", title_of(named.file.path()));
  }
  for (const std::string& folder : loading.unordered_folders)
    TH_TRY(check_one_order(table.schema(), folder, files, loading.choices.on_conflict == "update"));
  return files;
}

Sent load_checked(Client& client, const RemoteTable& table, const Loading& loading, std::span<const NamedFile> files) {
  Loader loader(client, table, loading);
  const Result<std::vector<OpenFile>> opened = loader.open(files);
  return opened ? loader.send(*opened) : Sent{.outcome = std::unexpected(opened.error())};
}

}  // namespace

// The records as one try of open() wants them. Each file sees them as those before it have left them.
class Loader::Draft {
 public:
  Draft(Loader& loader, const TableStanding& standing, SourceRecords stored)
      : loader_(loader), choices_(loader.loading_.choices), standing_(standing), stored_(by_name(std::move(stored))) {
    for (const auto& [name, record] : stored_) note(record);
  }

  Result<OpenFile> add(const NamedFile& named) {
    const Sighting seen = TH_TRY(look_at(named));
    const bool has_moved_on = seen.record && (!named.earlier || named.earlier->rows != seen.record->rows);
    if (has_moved_on && seen.rows > 0 && seen.match.kind != Match::Kind::begins) return overtaken(named);
    const Plan plan = TH_TRY(plan_file(standing_, choices_, seen));
    OpenFile open{.file = &named.file, .passed_rows = plan.passed_rows};
    if (plan.passed_rows < named.file.passed_rows()) return overtaken(named);
    open.supersedes = !seen.numbered && !choices_.only_adds() && choices_.on_conflict != "fill" &&
                      (!choices_.follows || plan.action == load_again);
    if (plan.action == skip || plan.action == load_unrecorded) return open;

    SourceRecord record = plan.action == load_new ? SourceRecord{named.name} : seen.record.value();
    open.had_skipped = plan.action == load_rest && record.facts->skipped;
    TH_TRY(seen.numbered ? update_numbered(named, plan, record) : update_keyed(named, seen, plan, record));
    record.losses.set(kLevel, standing_.losses);
    // Of two loads that bring equal files under new names at once, one must see the other.
    const bool is_unrivalled = plan.action == load_new && seen.numbered && !choices_.alike_is_other &&
                               !by_first_row_.contains(record.first_row);
    if (record != seen.record) changes_.push_back({seen.record, record, is_unrivalled});
    note(record);
    open.source = std::move(record);
    return open;
  }

  Result<> commit() const {
    for (const SourceChange& change : changes_) {
      const bool needs_look = change.expected && (choices_.resend || *change.expected->losses != standing_.losses);
      if (needs_look) TH_TRY(loader_.table_->delete_earlier_versions(*loader_.client_, *change.expected));
    }
    return loader_.table_->change_sources(*loader_.client_, changes_);
  }

 private:
  void note(const SourceRecord& record) {
    by_first_row_.try_emplace(record.first_row);
    if (!record.numbers_rows() || record.copy_of) return;
    by_id_[record.ticket.id] = record;
    by_first_row_[record.first_row].insert(record.ticket.id);
  }

  Result<Sighting> look_at(const NamedFile& named) {
    const CheckedFile& file = named.file;
    Sighting seen{file.path(), named.name, file.rows(), file.numbered(), named.made_up_name};
    if (const auto known = stored_.find(named.name); known != stored_.end()) {
      const SourceRecord& record = seen.record.emplace(known->second);
      seen.match = TH_TRY(match_of(file, record));
      if (record.numbers_rows()) seen.predecessor = TH_TRY(find_predecessor(named, record));
      if (record.copy_of && by_id_.contains(record.ticket.id)) seen.original = by_id_.at(record.ticket.id);
    }
    const bool is_new = !seen.record || (!seen.record->numbers_rows() && seen.match.kind == Match::Kind::differs);
    if (is_new && file.rows() > 0 && !choices_.alike_is_other) seen.alike = TH_TRY(find_alike(named));
    if (seen.is_pipe && seen.numbered && !seen.alike && !choices_.alike_is_other) {
      seen.alike = TH_TRY(find_earlier_pipe(file, TH_TRY(loader_.table_->all_sources(*loader_.client_))));
      seen.repeats_a_pipe = seen.alike.has_value();
    }
    return seen;
  }

  Result<std::optional<SourceRecord>> find_alike(const NamedFile& named) {
    const CheckedFile& file = named.file;
    for (const std::uint64_t first_row : file.numbered() ? file.first_rows() : std::set<std::uint64_t>()) {
      const auto ids = by_first_row_.find(first_row);
      if (ids == by_first_row_.end() || ids->second.empty()) continue;
      // The refusal names the likeliest.
      const auto begins = [&](std::uint64_t id) { return file.begins_with(by_id_.at(id)).value_or(false); };
      const auto whole = std::ranges::find_if(ids->second, begins);
      return by_id_.at(whole != ids->second.end() ? *whole : *ids->second.begin());
    }
    const SourceRecords& others = *TH_TRY(loader_.read_otherwise());
    // Its record no longer has the first row of the version that is still stored.
    const auto correcting = std::ranges::find_if(others, &SourceRecord::is_correcting);
    if (correcting != others.end() && file.numbered()) return *correcting;
    return find_read_otherwise(file, others);
  }

  Result<> update_numbered(const NamedFile& named, const Plan& plan, SourceRecord& record) const {
    const CheckedFile& file = named.file;
    if (plan.action == load_new) record.ticket = new_ticket();
    if (plan.action == load_again || *record.losses != standing_.losses)
      record.ticket = loader_.table_->next_ticket(record.ticket);
    if (plan.action == load_again) record.facts.set(kLevel, &LoadFacts::replaced, {});
    record.position = plan.passed_rows;
    if (file.rows() > record.rows) record.origin.set(kLevel, &FileOrigin::inode, named.inode());
    if (record.facts->unstored_hash == LoadFacts::kShiftedRows) {
      file.describe(record);
      return {};
    }

    // Rows that are sent again have their stored versions, and so replace nothing.
    const bool has_versions = static_cast<bool>(loader_.table_->schema().version_by);
    const bool fills = choices_.resend && choices_.on_conflict == "replace" && !has_versions;
    const bool lacks_values = plan.action != load_new && !fills &&
                              (record.facts->unstored_hash != 0 || TH_TRY(file.has_values_beyond(record)));
    if (lacks_values) {
      print_note(fmt::format("{}: its loaded rows have values in a new column. To store those, {}",
                             title_of(file.path()),
                             has_versions ? fmt::format("run `tallyhost table delete {} --source={}` and load it again",
                                                        standing_.name, shell_word(record.name))
                                          : "load it with --resend --on-conflict=replace"));
      if (file.rows() == record.rows) return {};  // Its record goes on saying which columns are stored.
    }
    record.facts.set(kLevel, &LoadFacts::unstored_hash, lacks_values ? 1U : 0U);
    file.describe(record);
    return {};
  }

  Result<> update_keyed(const NamedFile& named, const Sighting& seen, const Plan& plan, SourceRecord& record) const {
    const bool is_unchanged = seen.match.same_text_rows == seen.rows && seen.match.reads_alike;
    // Its rows were written by now, whatever a wrong clock says.
    const std::int64_t written_ns = std::min(named.file.snapshot().modified_ns(), absl::GetCurrentTimeNanos());
    if (!is_unchanged || record.origin.is_left_out())
      record.origin.set(kLevel, {.modified_ns = std::max<std::int64_t>(written_ns, 1)});
    const bool lacks_values = plan.passed_rows > 0 && (seen.match.has_new_values || record.facts->unstored_hash != 0);
    if (lacks_values && !choices_.follows) {
      print_note(
          fmt::format("{}: its loaded rows have values in a new column. To store those, load it with "
                      "--on-conflict=fill, which brings deleted rows back",
                      title_of(named.file.path())));
    }
    record.facts.set(kLevel, &LoadFacts::unstored_hash, lacks_values ? 1U : 0U);
    named.file.describe(record);
    if (plan.passed_rows > 0 && !seen.match.reads_alike) record.bytes.end = kMixedReading;
    if (plan.action != load_rest || record.ticket.generation <= UINT32_MAX)
      record.ticket.generation = random_generation();
    record.position = plan.passed_rows;
    // It is set before any row is sent, as the load may be cut short.
    const bool may_skip = choices_.on_conflict == "skip" && record.position < record.rows;
    record.facts.set(kLevel, &LoadFacts::skipped, may_skip || (plan.passed_rows > 0 && record.facts->skipped));
    return {};
  }

  Loader& loader_;
  const Choices& choices_;
  const TableStanding& standing_;
  const std::map<std::string, SourceRecord> stored_;
  std::map<std::uint64_t, SourceRecord> by_id_;                    // The sources whose rows have no key,
  std::map<std::uint64_t, std::set<std::uint64_t>> by_first_row_;  // and their ids. It has every record's first row.
  std::vector<SourceChange> changes_;
};

Result<std::vector<OpenFile>> Loader::open(std::span<const NamedFile> files) {
  const ProgressBar bar([] { return Progress(); });
  if (!standing_) standing_ = TH_TRY(standing_of(*client_, *table_));
  const auto longest = TH_TRY(longest_by_name(files));
  for (int tries = 1;; ++tries) {
    Draft draft(*this, standing_.value(), TH_TRY(find_related(*client_, *table_, files)));
    std::vector<OpenFile> opened;
    for (const NamedFile& named : files) {
      opened.push_back(longest.at(named.name) == &named
                           ? TH_TRY(draft.add(named))
                           : OpenFile{.file = &named.file, .passed_rows = named.file.rows()});
    }
    const Result<> changed = draft.commit();
    if (changed) return opened;
    if (changed.error().reason != kSourceChanged || tries == kMostTries) return std::unexpected(changed.error());
  }
}

Sent Loader::send(std::span<const OpenFile> files) {
  const Choices& choices = loading_.choices;
  Sending sending{loading_.client, loading_.jobs, choices.on_conflict, choices.only_adds() || choices.follows};
  std::uint64_t new_rows = 0;
  for (const OpenFile& open : files) new_rows += open.file->rows() - open.passed_rows;
  // The order of rows with one key decides which values stay, unless a difference stops the load.
  const bool in_any_order = choices.on_conflict == "reject" ||
                            std::ranges::all_of(files, [](const OpenFile& open) { return open.file->numbered(); });
  if (!in_any_order || (choices.follows && new_rows < kManyRows)) sending.jobs = 1;
  Sent sent = send_files(*table_, sending, files);
  // A file with ties stays unfinished, so that no later load calls those stored.
  if (sent.outcome && !choices.follows && !sent.totals.counts.contains("ties"))
    sent.outcome = close(files, sent.totals);
  return sent;
}

Result<const SourceRecords*> Loader::read_otherwise() {
  if (read_otherwise_) return &*read_otherwise_;
  SourceRecords others = TH_TRY(table_->all_sources(*client_));
  std::erase_if(others, [options = loading_.reading.file.recorded()](const SourceRecord& other) {
    return other.feed || other.copy_of ||
           (give_same_values(other.options, options) && !other.is_correcting() && !other.has_only_bytes());
  });
  return &read_otherwise_.emplace(std::move(others));
}

// Notes that all rows with keys are stored, and whether any gave way. Placed pieces have moved the position already.
Result<> Loader::close(std::span<const OpenFile> files, const Totals& totals) {
  std::vector<SourceChange> changes;
  for (const OpenFile& open : files) {
    if (!open.source || open.source->numbers_rows() || open.passed_rows == open.source->rows) continue;
    SourceRecord closed = *open.source;
    closed.position = closed.rows;
    const SourceRecord stored = loading_.choices.only_adds() ? closed : *open.source;
    closed.facts.set(kLevel, &LoadFacts::skipped,
                     open.had_skipped || totals.files_with_skips.contains(open.file->path()));
    if (closed != stored) changes.push_back({stored, closed});
  }
  // Another load has taken a name over. These rows have keys, so none is doubled if the position stays behind.
  const Result<> changed = table_->change_sources(*client_, changes);
  return !changed && changed.error().reason == kSourceChanged ? Result<>() : changed;
}

Result<TableStanding> standing_of(Client& client, const RemoteTable& table) {
  using enum TableStanding::Closure;
  const bool keeps_sources = !TH_TRY(table.find_sources(client, std::array{std::string(kAdoptionMark)})).empty();
  return TableStanding{table.name(),
                       !keeps_sources      ? from_old_release
                       : table.is_closed() ? after_rescue
                                           : open,
                       table.losses()};
}

Sent load_files(Client& client, const RemoteTable& table, const Loading& loading, std::span<const std::string> paths) {
  auto files = check_all(client, table, loading, paths, /*needs_all_rows=*/loading.choices.resend);
  if (!files && files.error().detail.ends_with("the input is empty"))
    files.error().detail += "; if its writer may not have begun, give --last-line=skip";
  const Result<> aligned = files ? realign_records(client, table, *files) : std::unexpected(files.error());
  return aligned ? load_checked(client, table, loading, *files) : Sent{.outcome = aligned};
}

// Other writers are shut out only once the files are known to be sound.
Sent replace_rows(Client& client, const RemoteTable& table, const Loading& loading,
                  std::span<const std::string> paths) {
  const Result<Totals> totals = [&]() -> Result<Totals> {
    std::vector<NamedFile> files = TH_TRY(check_all(client, table, loading, paths, /*needs_all_rows=*/true));
    for (NamedFile& named : files) named.earlier.reset();
    const std::optional<Refill> refill =
        loading.undoes_changes ? std::nullopt : TH_TRY(Refill::find(client, table, paths));
    Replacement replacement = TH_TRY(Replacement::begin(client, table));
    if (refill) TH_TRY(refill->check_unchanged(client, loading));
    Sent sent = load_checked(client, replacement.table(), loading, files);
    if (sent.outcome && refill) sent.outcome = refill->carry_records(client, replacement.table());
    if (!sent.outcome) return std::unexpected(replacement.explain(sent.outcome.error()));
    if (Result<> tied = check_ties(sent.totals); !tied) {
      tied.error().detail += ". The table keeps its old rows";
      return std::unexpected(tied.error());
    }
    TH_TRY(replacement.swap(client));
    return sent.totals;
  }();
  return totals ? Sent{*totals} : Sent{.outcome = std::unexpected(totals.error())};
}

}  // namespace th::load
