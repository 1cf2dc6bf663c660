#include "cli/load/lost_records.h"

#include "ingest/formats/row_numbers.h"
#include "ingest/sources/stray_rows.h"

namespace th::load {
namespace {

// Stored rows of ids that no record has: the last of each in each partition.
class Strays {
 public:
  explicit Strays(std::span<const EqualRow> rows) {
    for (const EqualRow& row : rows) {
      const std::uint64_t id = source_id_of(row.digest, row.sought.position);
      ids_.emplace(row.sought, id);
      ++counts_[id];
    }
  }

  // Those that the file has, if it has most of their id's.
  Result<std::set<SoughtRow>> of_file(const Schema& schema, const CheckedFile& file) const {
    std::set<SoughtRow> found;
    if (ids_.empty()) return found;
    std::map<std::uint64_t, std::set<SoughtRow>> by_id;
    RowHasher hasher(schema, kMaxColumns);
    std::uint64_t position = 0;
    auto next = ids_.begin();
    TH_TRY(file.visit(0, file.rows(), [&](const ReadRow& row) {
      for (++position; next != ids_.end() && next->first.position <= position; ++next) {
        if (next->first == SoughtRow{position, hasher.hash_of(row)}) by_id[next->second].insert(next->first);
      }
    }));
    for (auto& [id, rows] : by_id) {
      if (2 * rows.size() > counts_.at(id)) found.merge(rows);
    }
    return found;
  }

 private:
  std::multimap<SoughtRow, std::uint64_t> ids_;
  std::map<std::uint64_t, std::size_t> counts_;
};

// The first 16 rows and then ever fewer, since the file may have had any length when it was loaded.
Result<std::set<SoughtRow>> sample(const Schema& schema, const CheckedFile& file) {
  constexpr std::uint64_t kSpacing = 16;
  std::set<SoughtRow> rows;
  RowHasher hasher(schema, kMaxColumns);
  std::uint64_t position = 0;
  std::uint64_t next = 1;
  TH_TRY(file.visit(0, file.rows(), [&](const ReadRow& row) {
    if (++position != next) return;
    rows.insert({position, hasher.hash_of(row)});
    next += position / kSpacing + 1;
  }));
  return rows;
}

Result<std::set<std::uint64_t>> find_known_ids(Client& client, const RemoteTable& table) {
  std::set<std::uint64_t> ids;
  for (const SourceRecord& record : TH_TRY(table.all_sources(client))) {
    ids.insert(record.ticket.id);
    if (record.is_correcting()) ids.insert(record.facts->replaced.back().id);
  }
  return ids;
}

Result<Strays> find_strays(Client& client, const RemoteTable& table, const Choices& choices) {
  std::optional<std::vector<EqualRow>> own;
  std::optional<std::vector<EqualRow>>& rows = choices.stray_rows ? *choices.stray_rows : own;
  if (!rows) rows = TH_TRY(table.find_stray_rows(client, TH_TRY(find_known_ids(client, table))));
  // A follower would stop for each log that opens like a small body. A sample has those rows anyway.
  std::erase_if(*rows,
                [](const EqualRow& row) { return row.may_be_plain && row.sought.position <= LoadFacts::kOpeningRows; });
  return Strays(*rows);
}

struct Search {
  const NamedFile* named;
  SourceRecord source;
  std::set<SoughtRow> rows;
  std::set<std::uint64_t> lost_ids;      // No record has them, and each has a stored row that equals one of `rows`.
  std::set<std::uint64_t> ids_of_files;  // Those of them that cannot be a body's.
};
using Searches = std::map<std::uint64_t, Search>;  // By the new source's id.

Result<> find_lost_ids(Client& client, const RemoteTable& table, Searches& searches) {
  std::set<SoughtRow> sought;
  for (const auto& [new_id, search] : searches) sought.insert(search.rows.begin(), search.rows.end());
  const std::vector<EqualRow> equal = TH_TRY(table.find_equal_rows(client, {sought.begin(), sought.end()}));
  if (equal.empty()) return {};
  const std::set<std::uint64_t> known_ids = TH_TRY(find_known_ids(client, table));
  for (const EqualRow& row : equal) {
    const std::uint64_t id = source_id_of(row.digest, row.sought.position);
    if (known_ids.contains(id) || !may_be_of_a_file(id)) continue;
    for (auto& [new_id, search] : searches) {
      if (!search.rows.contains(row.sought)) continue;
      search.lost_ids.insert(id);
      if (!row.may_be_plain) search.ids_of_files.insert(id);
    }
  }
  return {};
}

struct Match {
  Search* search;
  std::uint64_t lost_id;
  std::int64_t lead;  // Of the id's stored rows that equal the sample over those that differ, as after an update.
};

// Those with a lead or --same-log, the greatest lead first. Files of different days may well share a few rows.
Result<std::vector<Match>> find_matches(Client& client, const RemoteTable& table, const Choices& choices,
                                        Searches& searches) {
  const auto by_digest = [](std::uint64_t position, std::int64_t digest) {
    return SoughtRow{position, static_cast<std::uint64_t>(digest)};
  };
  std::set<SoughtRow> sought;
  for (const auto& [new_id, search] : searches) {
    for (const std::uint64_t id : search.lost_ids) {
      for (const SoughtRow& row : search.rows) sought.insert(by_digest(row.position, digest_of(id, row.position)));
    }
  }
  std::map<SoughtRow, std::uint64_t> hashes;
  for (const EqualRow& row : TH_TRY(table.find_equal_rows(client, {sought.begin(), sought.end()})))
    hashes[by_digest(row.sought.position, row.digest)] = row.sought.hash;
  std::vector<Match> matches;
  for (auto& [new_id, search] : searches) {
    for (const std::uint64_t id : search.lost_ids) {
      Match match{&search, id, 0};
      for (const SoughtRow& row : search.rows) {
        const auto stored = hashes.find(by_digest(row.position, digest_of(id, row.position)));
        if (stored != hashes.end()) match.lead += stored->second == row.hash ? 1 : -1;
      }
      if (match.lead > 0 || choices.answer_for(search.named->name) == Answer::same_log) matches.push_back(match);
    }
  }
  std::ranges::stable_sort(matches, std::greater(), &Match::lead);
  return matches;
}

// Above any that the lost record can have had, and any that a partition remembers of a record that was made again.
Result<SourceTicket> ticket_for(Client& client, const RemoteTable& table, std::uint64_t lost_id) {
  SourceTicket ticket{lost_id, std::uint64_t{1} << 60U};
  for (const SourceTrace& trace : TH_TRY(table.find_traces(client, {&lost_id, 1})))
    ticket.generation = std::max(ticket.generation, trace.generation + 1);
  ticket.see(table.rescues());
  return ticket;
}

// Gives the ids that new sources have taken.
Result<std::set<std::uint64_t>> take_lost_ids(Client& client, const RemoteTable& table, const Choices& choices,
                                              Searches& searches, SourcePlan& plan) {
  std::set<std::uint64_t> taken;
  for (const auto& [search, id, lead] : TH_TRY(find_matches(client, table, choices, searches))) {
    if (search->lost_ids.empty() || !taken.insert(id).second) continue;
    if (!search->ids_of_files.contains(id) && choices.answer_for(search->named->name) != Answer::same_log) {
      return refuse(*search->named,
                    "disks have been declared lost, and the table has some of its rows but no record of them. A client "
                    "may have written those. If the file was loaded before, also give --same-log={0}. If its rows only "
                    "look the same, give --new-log={0}",
                    shell_word(search->named->name));
    }
    search->lost_ids.clear();
    search->source.ticket = TH_TRY(ticket_for(client, table, id));
    plan.want(search->source);
  }
  return taken;
}

}  // namespace

Result<> check_lost_records(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                            const Choices& choices, SourcePlan& plan) {
  if (table.rescues() == 0 || plan.new_ids().empty()) return {};
  Searches searches;
  std::optional<Strays> strays;
  const std::vector<std::optional<SourceRecord>> sources = plan.sources();
  for (std::size_t at = 0; at < files.size(); ++at) {
    const std::optional<SourceRecord>& source = sources[at];
    const CheckedFile& file = files[at].file;
    const bool has_just_appeared = choices.follows && file.snapshot().born_ns() > choices.began_ns &&
                                   file.snapshot().modified_ns() > choices.began_ns;
    if (!source || !plan.new_ids().contains(source->ticket.id) || choices.answer_for(files[at].name) == Answer::new_log)
      continue;
    if (!strays) strays = TH_TRY(find_strays(client, table, choices));
    std::set<SoughtRow> rows = TH_TRY(strays->of_file(table.schema(), file));
    // A follower meets new files too often to scan the table for each.
    if (has_just_appeared && rows.empty()) continue;
    Search& search = searches.try_emplace(source->ticket.id, Search{&files[at], *source}).first->second;
    search.rows.merge(rows);
    search.rows.merge(TH_TRY(sample(table.schema(), file)));
  }

  TH_TRY(find_lost_ids(client, table, searches));
  std::set<std::uint64_t> taken;
  if (choices.resend) taken = TH_TRY(take_lost_ids(client, table, choices, searches, plan));
  for (const auto& [new_id, search] : searches) {
    if (std::ranges::includes(taken, search.lost_ids)) continue;
    const std::string name = shell_word(search.named->name);
    const std::string advice =
        choices.resend ? fmt::format(
                             "They came with many rows that differ from its own. If those are of another file, resend "
                             "that. If they were updated since, give --same-log={} and --on-conflict=skip",
                             name)
                       : "If it was loaded before, run `tallyhost load --resend`, which stores the missing rows, with "
                         "any that were deleted or have expired";
    return refuse(*search.named,
                  "disks have been declared lost, and the table has some of its rows but no record of them. {}. If its "
                  "rows only look the same, give --new-log={}",
                  advice, name);
  }
  return {};
}

}  // namespace th::load
