#include "cli/load/lost_records.h"

#include "ingest/formats/row_numbers.h"

namespace th::load {
namespace {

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

struct Search {
  const NamedFile* named;
  SourceRecord source;
  std::set<SoughtRow> rows;
  std::set<std::uint64_t> lost_ids;  // No record has them, and each has a stored row that equals one of `rows`.
};
using Searches = std::map<std::uint64_t, Search>;  // By the new source's id.

Result<> find_lost_ids(Client& client, const RemoteTable& table, Searches& searches) {
  std::set<SoughtRow> sought;
  for (const auto& [new_id, search] : searches) sought.insert(search.rows.begin(), search.rows.end());
  const std::vector<EqualRow> equal = TH_TRY(table.find_equal_rows(client, {sought.begin(), sought.end()}));
  if (equal.empty()) return {};
  std::set<std::uint64_t> known_ids;
  for (const SourceRecord& record : TH_TRY(table.all_sources(client))) known_ids.insert(record.ticket.id);
  for (const EqualRow& row : equal) {
    const std::uint64_t id = source_id_of(row.digest, row.sought.position);
    if (known_ids.contains(id)) continue;
    for (auto& [new_id, search] : searches) {
      if (search.rows.contains(row.sought)) search.lost_ids.insert(id);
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

}  // namespace

Result<> check_lost_records(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                            const Choices& choices, SourcePlan& plan) {
  if (table.rescues() == 0 || plan.new_ids().empty()) return {};
  Searches searches;
  const std::vector<std::optional<SourceRecord>> sources = plan.sources();
  for (std::size_t at = 0; at < files.size(); ++at) {
    const std::optional<SourceRecord>& source = sources[at];
    const CheckedFile& file = files[at].file;
    const bool has_just_appeared = choices.follows && file.snapshot().born_ns() > choices.began_ns &&
                                   file.snapshot().modified_ns() > choices.began_ns;
    if (!source || !plan.new_ids().contains(source->ticket.id) || has_just_appeared ||
        choices.answer_for(files[at].name) == Answer::new_log)
      continue;
    Search& search = searches.try_emplace(source->ticket.id, Search{&files[at], *source}).first->second;
    search.rows.merge(TH_TRY(sample(table.schema(), file)));
  }

  TH_TRY(find_lost_ids(client, table, searches));
  std::set<std::uint64_t> taken;
  if (choices.resend) {
    for (const auto& [search, id, lead] : TH_TRY(find_matches(client, table, choices, searches))) {
      if (search->lost_ids.empty() || !taken.insert(id).second) continue;
      search->lost_ids.clear();
      // The partitions may remember the lost record's generation, which rose with each earlier rescue.
      constexpr std::uint64_t kLateGeneration = std::uint64_t{1} << 60U;
      search->source.ticket = {id, kLateGeneration};
      search->source.ticket.see(table.rescues());
      plan.want(search->source);
    }
  }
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
