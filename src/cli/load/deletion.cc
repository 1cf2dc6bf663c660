#include "cli/load/deletion.h"

#include "base/limits.h"
#include "cli/load/file_sender.h"
#include "cli/load/realignment.h"
#include "cli/load/whole_file.h"
#include "cli/settling.h"

namespace th::load {
namespace {

std::unexpected<Error> is_a_copy(const SourceRecord& copy) {
  const std::string first_name = copy.copy_of.value();
  return fail(Code::bad_request, "usage",
              "{} is a copy; give only --source with its source, which `tallyhost source list` shows as {} or {}",
              shell_word(copy.name), shell_word(first_name), shell_word(retired_name(first_name, copy.ticket.id)));
}

// Nothing if no record has its name or its first row. Equal rows may be another till's, so only the name proves it.
Result<std::optional<SourceRecord>> source_of(const NamedFile& named, const SourceRecords& related) {
  const std::string title = title_of(named.file.path());
  const auto own = std::ranges::find(related, named.name, &SourceRecord::name);
  if (own != related.end() && own->copy_of) return is_a_copy(*own);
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
    if (const std::uint64_t deleted = answer ? TH_TRY(parse_answer(*answer, "deleted")).counts.at("deleted") : 0)
      return deleted;
  }
  return fail(
      Code::not_found, "rows_missing",
      "{}: its {} rows are not stored under the source {}, or a release before 0.7.0 loaded them. `tallyhost "
      "source list {}` shows the names that --source takes. Any rows can be deleted as `tallyhost table rows` "
      "prints them{}",
      title_of(named.file.path()), named.file.rows(), shell_word(named.name), table.name(),
      table.losses() != 0 ? ". If a rescue has lost the file's record, `tallyhost source adopt` makes it again" : "");
}

// The mirror of a Delta table would take a file without a record for a new one. Its next copy drops the record.
Result<> forget(Client& client, const RemoteTable& table, const SourceRecords& sources) {
  std::vector<SourceChange> changes;
  for (const SourceRecord& source : sources)
    if (!table.mirror().ends_with('/') || source.rows == 0) changes.push_back({.expected = source});
  // Another command has finished the same deletion, and a new source has the name.
  const Result<> changed = table.change_sources(client, changes);
  return !changed && changed.error().reason == kSourceChanged ? Result<>() : changed;
}

Result<Deleted> delete_numbered(Client& client, const RemoteTable& table, const Sending& sending,
                                const FileOptions& options, const NamedFile& named, const SourceRecords& related) {
  std::optional<SourceRecord> source = TH_TRY(source_of(named, related));
  if (!source) return Deleted{TH_TRY(delete_as_body(client, table, options, named))};
  const std::uint64_t adopted =
      source->adopted_rows > 0 && !source->deleting ? TH_TRY(delete_as_body(client, table, options, named)) : 0;
  TH_TRY(table.begin_deletion(client, *source));
  Sent sent = send_files(table, sending, std::array{OpenFile{&named.file, source}});
  TH_TRY(sent.outcome);
  if (source->facts->unstored_hash == LoadFacts::kShiftedRows)
    sent.totals.counts["deleted"] += TH_TRY(table.delete_rows_of(client, *source));
  TH_TRY(forget(client, table, {*source}));
  return Deleted{adopted + sent.totals.counts["deleted"], sent.totals.counts["stale"]};
}

// Other files with these keys keep their records, or their next loads would bring the rows back.
Result<Deleted> delete_keyed(Client& client, const RemoteTable& table, const Sending& sending, const NamedFile& named,
                             SourceRecords related) {
  const CheckedFile& file = named.file;
  if (named.earlier && named.earlier->rows > 0 && !named.earlier->numbers_rows() &&
      TH_TRY(file.needs_options_of(*named.earlier))) {
    return fail(
        Code::conflict, "ambiguous_source",
        "{}: it was loaded under other options ({}), which gave its rows other keys. Give those. Nothing was deleted",
        title_of(file.path()), spell_options(named.earlier->options));
  }
  std::erase_if(related,
                [&](const SourceRecord& other) { return unpacked_name(other.name) != unpacked_name(named.name); });
  for (SourceRecord& source : related) TH_TRY(table.begin_deletion(client, source));
  if (!named.earlier && !named.made_up_name && std::ranges::count(related, named.name, &SourceRecord::name) == 0) {
    related.push_back({.name = named.name, .deleting = true});
    TH_TRY(table.change_sources(client, std::array{SourceChange{.wanted = related.back()}}));
  }
  OpenFile open{.file = &file, .supersedes = true};
  if (const auto own = std::ranges::find(related, named.name, &SourceRecord::name); own != related.end())
    open.source = *own;
  Sent sent = send_files(table, sending, {&open, 1});
  TH_TRY(sent.outcome);
  TH_TRY(forget(client, table, related));
  Counts& counts = sent.totals.counts;
  if (counts["missing"] == 0) return Deleted{counts["deleted"], counts["stale"]};
  return fail(
      Code::not_found, "rows_missing",
      "{} rows are deleted, and {} were not stored. If they should be, give their {} exactly as `tallyhost table "
      "rows` prints it",
      counts["deleted"], counts["missing"], kDigestColumn);
}

}  // namespace

Result<Deleted> delete_file(const ClientOptions& cluster, const std::string& table_name, const FileOptions& options,
                            const std::string& path) {
  Client client = TH_TRY(Client::open(cluster));
  const RemoteTable table = TH_TRY(RemoteTable::open_to_write(client, table_name));
  std::vector<NamedFile> files =
      TH_TRY(check_files(client, table, {.file = options, .purpose = Purpose::erase}, {&path, 1}));
  if (files.front().file.numbered()) TH_TRY(realign_records(client, table, files));
  const NamedFile& named = files.front();
  SourceRecords related = TH_TRY(find_related(client, table, files));
  std::erase_if(related,
                [&](const SourceRecord& other) { return other.feed || other.numbers_rows() != named.file.numbered(); });
  return named.file.numbered() ? delete_numbered(client, table, {cluster}, options, named, related)
                               : delete_keyed(client, table, {cluster}, named, std::move(related));
}

Result<Deleted> delete_source(const ClientOptions& cluster, const std::string& table_name, const std::string& name) {
  Client client = TH_TRY(Client::open(cluster));
  const RemoteTable table = TH_TRY(RemoteTable::open_to_write(client, table_name));
  SourceRecord source = TH_TRY(find_named(client, table, name));
  if (source.copy_of) return is_a_copy(source);
  if (!source.numbers_rows() || source.half_numbered)
    return fail(Code::bad_request, "usage", "the rows of {} bring keys or numbers, so name them with --rows",
                shell_word(name));
  TH_TRY(table.begin_deletion(client, source));
  const std::uint64_t deleted = TH_TRY(table.delete_rows_of(client, source));
  if (!source.facts->notes_own_numbers && source.adopted_rows == 0 && deleted < source.rows) {
    return fail(Code::not_found, "rows_missing",
                "{0} rows are deleted, and {1} were not found. The source's record is too old to say whether those "
                "brought their own {2} and {3}. If they did, add --rows and the file. If they had gone or were never "
                "stored, run "
                "`tallyhost source forget {4} {5}`",
                deleted, source.rows - deleted, kRowColumn, kDigestColumn, table_name, shell_word(source.name));
  }
  TH_TRY(forget(client, table, {source}));
  if (source.adopted_rows == 0) return Deleted{deleted};
  return fail(Code::not_found, "rows_missing",
              "{} rows are deleted and the source is forgotten, but an earlier release loaded its first {} rows, which "
              "cannot be found by its name. If they are still there, delete them as `tallyhost table rows` prints them",
              deleted, source.adopted_rows);
}

}  // namespace th::load
