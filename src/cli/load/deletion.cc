#include "cli/load/deletion.h"

#include "base/limits.h"
#include "cli/load/file_sender.h"
#include "cli/load/source_plan.h"
#include "cli/load/whole_file.h"
#include "cli/settling.h"

namespace th::load {
namespace {

// Nothing if no record has its name or its first row. Equal rows may be another till's, so only the name proves it.
Result<std::optional<SourceRecord>> source_of(const NamedFile& named, const SourceRecords& related) {
  const std::string title = title_of(named.file.path());
  auto own = std::ranges::find(related, named.name, &SourceRecord::name);
  if (own != related.end() && own->copy_of) {
    own = std::ranges::find_if(
        related, [id = own->ticket.id](const auto& other) { return !other.copy_of && other.ticket.id == id; });
    if (own == related.end())
      return fail(Code::not_found, "rows_missing",
                  "{}: it is a copy of a source that has been deleted, replaced or forgotten", title);
  }
  if (own != related.end()) {
    if (TH_TRY(named.file.begins_with(*own))) return *own;
    return fail(
        Code::conflict, "ambiguous_source",
        "{0}: it does not begin with the {1} rows that were loaded as {2}, with {3}. Give the file and the options "
        "of that load, or give only --source={2}. Nothing was deleted",
        title, own->rows, shell_word(own->name), spell_options(own->options));
  }
  if (related.empty()) return std::nullopt;
  const auto equal =
      std::ranges::find_if(related, [&](const auto& other) { return named.file.begins_with(other).value_or(false); });
  return fail(Code::conflict, "ambiguous_source",
              "{0}: no rows were loaded as {1}, but the source {2} has its first row. If it is a copy of that, give "
              "--source={2}. Nothing was deleted",
              title, shell_word(named.name), shell_word((equal != related.end() ? *equal : related.front()).name));
}

// The source of a file that a copy has outgrown, if all of the file's rows have been stored under its numbers. Those
// can go while the source stays, like any other rows that are erased.
Result<std::optional<SourceRecord>> longer_source_of(const NamedFile& named, const SourceRecords& related) {
  const auto own = std::ranges::find(related, named.name, &SourceRecord::name);
  if (own == related.end() || !own->copy_of || named.file.rows() != own->rows) return std::nullopt;
  const auto source = std::ranges::find_if(related, [&](const SourceRecord& other) {
    return !other.copy_of && other.ticket.id == own->ticket.id && other.rows > own->rows;
  });
  const bool is_stored = source != related.end() && source->position >= own->rows && source->adopted_rows == 0;
  return is_stored && TH_TRY(named.file.begins_with(*own)) ? std::optional(*source) : std::nullopt;
}

// Rows that came over HTTP, or by an earlier release, are known by their whole body.
Result<std::uint64_t> delete_as_body(Client& client, const RemoteTable& table, const FileOptions& options,
                                     const NamedFile& named) {
  Result<WholeFile> whole = read_whole(table.schema(), options, named.file.snapshot(), Limits{}.body_bytes);
  if (!whole && whole.error().code != Code::too_large) return std::unexpected(whole.error());
  if (whole) {
    const Settling settling;
    const Result<HttpResponse> answer = client.send_retrying(
        table.post("deletions?" + as_query(whole->query), whole->content_type, std::move(whole->body)), kPatience);
    if (!answer && answer.error().code != Code::conflict) return named.file.explain(answer.error());
    if (const std::uint64_t deleted = answer ? TH_TRY(parse_counts(*answer, "deleted")).at("deleted") : 0)
      return deleted;
  }
  return fail(Code::not_found, "rows_missing",
              "{}: its {} rows are not stored under the source {}, or a release before 0.7.0 loaded them. `tallyhost "
              "source list {}` shows the names that --source takes. Any rows can be deleted as `tallyhost table rows` "
              "prints them",
              title_of(named.file.path()), named.file.rows(), shell_word(named.name), table.name());
}

// If the deletion is cut short, the next load must not pass over the rows that have gone.
Result<Turns> rewind_keyed(Client& client, const RemoteTable& table, SourceRecords& sources) {
  Turns turns;
  std::vector<SourceChange> changes;
  for (SourceRecord& source : sources) {
    if (source.rows == 0) continue;
    const SourceRecord before = source;
    source.position = 0;
    ++source.ticket.generation;
    source.turn.set(table.level(), next_turn(*source.turn));
    if (!source.turn.is_left_out()) turns.push_back(source.turn->ticket);
    changes.push_back({before, source});
  }
  TH_TRY(table.change_sources(client, changes));
  return turns;
}

Result<> forget(Client& client, const RemoteTable& table, const SourceRecords& sources) {
  std::vector<SourceChange> changes;
  for (const SourceRecord& source : sources) changes.push_back({.expected = source});
  // Another command has finished the same deletion, and a new source has the name.
  const Result<> changed = table.change_sources(client, changes);
  return !changed && changed.error().reason == kSourceChanged ? Result<>() : changed;
}

}  // namespace

Result<Deleted> delete_file(const ClientOptions& cluster, const std::string& table_name, const FileOptions& options,
                            const std::string& path) {
  Client client = TH_TRY(Client::open(cluster));
  const RemoteTable table = TH_TRY(RemoteTable::open(client, table_name));
  const std::vector<NamedFile> files =
      TH_TRY(check_files(client, table, {.file = options, .purpose = Purpose::erase}, {&path, 1}, UnknownFiles::allow));
  const NamedFile& named = files.front();
  SourceRecords related = TH_TRY(find_related(client, table, files));
  std::erase_if(related, [&](const SourceRecord& other) { return other.numbers_rows() != named.file.numbered(); });

  std::optional<SourceRecord> source = TH_TRY(longer_source_of(named, related));
  std::uint64_t deleted = 0;
  Sending sending{cluster};
  if (source) {
    std::erase_if(related, [&](const SourceRecord& other) { return other.name != named.name; });
  } else if (named.file.numbered()) {
    source = TH_TRY(source_of(named, related));
    if (!source) return Deleted{TH_TRY(delete_as_body(client, table, options, named))};
    if (source->adopted_rows > 0 && !source->deleting) deleted = TH_TRY(delete_as_body(client, table, options, named));
    TH_TRY(table.begin_deletion(client, *source));
    std::erase_if(related, [&](const SourceRecord& other) { return !other.copy_of || other.name != named.name; });
    related.push_back(*source);
  } else {
    if (named.earlier && !named.earlier->numbers_rows() && TH_TRY(named.file.needs_options_of(*named.earlier))) {
      return fail(
          Code::conflict, "ambiguous_source",
          "{}: it was loaded under other options ({}), which gave its rows other keys. Give those. Nothing was deleted",
          title_of(path), spell_options(named.earlier->options));
    }
    if (named.earlier) TH_TRY(check_keys_unchanged(named, *named.earlier));
    std::erase_if(related, [&](const SourceRecord& other) { return !named.file.begins_with(other).value_or(false); });
    sending.turns = TH_TRY(rewind_keyed(client, table, related));
  }
  Sent sent = send_files(table, sending, files, {&source, 1});
  TH_TRY(sent.outcome);
  TH_TRY(forget(client, table, related));
  Counts& counts = sent.totals.counts;
  if (source || counts["missing"] == 0) return Deleted{deleted + counts["deleted"], counts["stale"]};
  return fail(
      Code::not_found, "rows_missing",
      "{} rows are deleted, and {} were not stored. If they should be, give their {} exactly as `tallyhost table "
      "rows` prints it",
      counts["deleted"], counts["missing"], kDigestColumn);
}

Result<Deleted> delete_source(const ClientOptions& cluster, const std::string& table_name, const std::string& name) {
  Client client = TH_TRY(Client::open(cluster));
  const RemoteTable table = TH_TRY(RemoteTable::open(client, table_name));
  SourceRecord source = TH_TRY(find_named(client, table, name));
  if (source.copy_of)
    return fail(Code::bad_request, "usage",
                "{} is a copy; name its source, which `tallyhost source list` shows as {} or {}", shell_word(name),
                shell_word(*source.copy_of), shell_word(retired_name(*source.copy_of, source.ticket.id)));
  if (!source.numbers_rows() || source.half_numbered)
    return fail(Code::bad_request, "usage", "the rows of {} bring keys or numbers, so name them with --rows",
                shell_word(name));
  TH_TRY(table.begin_deletion(client, source));
  const std::uint64_t deleted = TH_TRY(table.delete_rows_of(client, source));
  if (!source.facts->notes_own_numbers && source.adopted_rows == 0 && deleted < source.position) {
    return fail(Code::not_found, "rows_missing",
                "{0} rows are deleted, and {1} were not found. The source's record is too old to say whether those "
                "brought their own {2} and {3}. If they did, add --rows and the file. If they had gone before, run "
                "`tallyhost source forget {4} {5}`",
                deleted, source.position - deleted, kRowColumn, kDigestColumn, table_name, shell_word(source.name));
  }
  TH_TRY(forget(client, table, {source}));
  if (source.adopted_rows == 0) return Deleted{deleted};
  return fail(Code::not_found, "rows_missing",
              "{} rows are deleted and the source is forgotten, but an earlier release loaded its first {} rows, which "
              "cannot be found by its name. If they are still there, delete them as `tallyhost table rows` prints them",
              deleted, source.adopted_rows);
}

}  // namespace th::load
