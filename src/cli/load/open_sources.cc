#include "cli/load/open_sources.h"

#include "cli/load/correction.h"
#include "cli/load/delta_rewrites.h"
#include "cli/load/lost_records.h"
#include "cli/load/lost_rows.h"
#include "cli/load/progress.h"
#include "os/store/external_store.h"

namespace th::load {
namespace {

// Each try that fails has lost to another command, so this many loads of one file may start at once.
constexpr int kMostTries = 16;

// Nothing says which rows of the edited file stand for those that have gone, so it would bring them back.
Result<> check_whole(Client& client, const RemoteTable& table, const SourceRecord& source) {
  if (source.adopted_rows > 0) {
    return fail(
        Code::conflict, "ambiguous_source",
        "an earlier release loaded {} rows of the source {}, which cannot be found by its name. Delete them, run "
        "`tallyhost table delete {} --source={}`, and load the file again. Nothing was stored",
        source.adopted_rows, shell_word(source.name), table.name(), shell_word(source.name));
  }
  if (source.deleting) return {};
  const std::uint64_t stored = TH_TRY(table.count_rows_of(client, source));
  if (stored >= source.rows) {
    if (!TH_TRY(table.has_changed_rows_of(client, source))) return {};
    return fail(Code::conflict, "ambiguous_source",
                "rows of the source {0} {2} been updated, and the edited file may undo that. If it may, run "
                "`tallyhost table delete {1} --source={0}` and load it again. Nothing was stored",
                shell_word(source.name), table.name(), source.half_numbered ? "may have" : "have");
  }
  return fail(Code::conflict, "ambiguous_source",
              "{} rows of the source {} have {}, and the edited file may bring them back. If it may, run `tallyhost "
              "table delete {} --source={}` and load it again. Nothing was stored",
              source.rows - stored, shell_word(source.name),
              source.position == source.rows ? "been deleted or have expired" : "been deleted or have yet to be loaded",
              table.name(), shell_word(source.name));
}

Result<> delete_replaced(Client& client, const RemoteTable& table, SourcePlan& plan) {
  SourceRecords replaced = plan.replaced();
  for (const SourceRecord& source : replaced) TH_TRY(check_whole(client, table, source));
  std::set<std::uint64_t> corrected;
  for (const std::optional<SourceRecord>& next : plan.sources()) {
    if (next && next->is_correcting()) corrected.insert(next->facts->replaced.back().id);
  }
  for (SourceRecord& source : replaced) {
    TH_TRY(table.begin_deletion(client, source));
    plan.note_stored(source);
    if (corrected.contains(source.ticket.id)) continue;  // They go when the new rows come.
    const std::uint64_t deleted = TH_TRY(table.delete_rows_of(client, source));
    print_note(fmt::format("{}: {} earlier rows deleted", source.name, deleted));
  }
  return {};
}

// No index finds a record by its bytes. A follower meets new files too often to list all records for each.
Result<SourceRecords> find_records(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                                   const Choices& choices, ReadOtherwise& read_otherwise) {
  const bool of_logs =
      choices.if_changed == IfChanged::rotated && !(choices.follows && choices.if_alike == IfAlike::other);
  SourceRecords records = TH_TRY(find_related(client, table, files, of_logs));
  const auto is_new = [](const NamedFile& named) { return is_new_under_its_name(named).value_or(true); };
  if (choices.if_alike == IfAlike::other || std::ranges::none_of(files, is_new)) return records;
  SourceRecords others =
      TH_TRY(read_otherwise ? table.find_sources(client, *read_otherwise) : table.all_sources(client));
  // A copy that has been moved or packed is known by its time.
  std::set<std::int64_t> times_s;
  for (const NamedFile& named : files) times_s.insert(named.file.snapshot().modified_ns() / std::nano::den);
  SourceRecords copies;
  std::ranges::copy_if(others, std::back_inserter(copies), [&](const SourceRecord& other) {
    return other.copy_of && times_s.contains(other.origin->modified_ns / std::nano::den);
  });
  records.insert(records.begin(), copies.begin(), copies.end());
  std::erase_if(others, [options = files.front().file.options()](const auto& other) {
    return other.feed || (other.options == options && !other.is_correcting());
  });
  read_otherwise.emplace();
  for (const SourceRecord& other : others) {
    const std::uint64_t suffix = other.numbers_rows() ? other.ticket.id : other.ticket.generation;
    read_otherwise->insert(read_otherwise->end(), {other.name, retired_name(other.name, suffix)});
  }
  records.insert(records.begin(), others.begin(), others.end());
  return records;
}

}  // namespace

Result<std::vector<std::optional<SourceRecord>>> open_sources(Client& client, const RemoteTable& table,
                                                              std::span<const NamedFile> files, const Choices& choices,
                                                              ReadOtherwise& read_otherwise, const TextEnds& ends) {
  const ProgressBar bar([] { return Progress(); });
  TH_TRY(check_none_rewritten(client, table, files, choices));
  for (int tries = 1;; ++tries) {
    const SourceRecords records = TH_TRY(find_records(client, table, files, choices, read_otherwise));
    SourcePlan plan(records, choices, table, ends);
    if (const Result<> planned = plan.add_all(files); !planned) {
      const std::optional<SourceChange>& question = plan.open_question();
      const Result<> kept = question ? table.change_sources(client, std::vector{*question}) : Result<>();
      if (!kept && kept.error().reason == kSourceChanged && tries < kMostTries) continue;
      return std::unexpected(planned.error());
    }
    if (!choices.resend && !choices.some_gone) TH_TRY(check_lost_rows(client, table, files, choices, plan));
    TH_TRY(check_lost_records(client, table, files, choices, plan));
    TH_TRY(check_old_versions(client, table, files, choices, records, plan));
    TH_TRY(delete_replaced(client, table, plan));
    for (const SourceRecord& source : plan.from_before_a_rescue())
      TH_TRY(table.delete_earlier_versions(client, source));
    const Result<> changed = table.change_sources(client, plan.changes());
    if (changed) return plan.sources();
    if (changed.error().reason != kSourceChanged || tries == kMostTries) return std::unexpected(changed.error());
  }
}

Result<> close_sources(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                       std::span<const std::optional<SourceRecord>> sources,
                       const std::set<std::string>& files_with_skips, bool only_adds) {
  std::vector<SourceChange> changes;
  for (std::size_t at = 0; at < files.size(); ++at) {
    const NamedFile& named = files[at];
    const std::optional<SourceRecord>& source = sources[at];
    if (!source || source->numbers_rows() || source->position == source->rows) continue;
    SourceRecord closed = *source;
    closed.position = closed.rows;
    const SourceRecord stored = only_adds ? closed : *source;  // Placed pieces have moved the position.
    const bool has_resumed = source->position > 0 || (named.earlier && named.earlier->ticket == source->ticket);
    const bool had_skipped =
        has_resumed && (!named.earlier || named.earlier->facts->skipped || named.earlier->position != source->position);
    if (!had_skipped && !files_with_skips.contains(named.file.path()))
      closed.facts.set(table.level(), &LoadFacts::skipped, false);
    if (closed != stored) changes.push_back({stored, closed});
  }
  // Another load has taken a name over. These rows have keys, so none is doubled if the position stays behind.
  const Result<> changed = table.change_sources(client, changes);
  return !changed && changed.error().reason == kSourceChanged ? Result<>() : changed;
}

}  // namespace th::load
