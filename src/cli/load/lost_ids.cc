#include "cli/load/lost_ids.h"

#include "ingest/formats/row_numbers.h"

namespace th::load {
namespace {

using Samples = std::multimap<SoughtRow, const NamedFile*>;

using Positions = std::set<std::uint64_t>;

Result<std::set<std::uint64_t>> list_known_ids(Client& client, const RemoteTable& table) {
  std::set<std::uint64_t> ids;
  for (const SourceRecord& record : TH_TRY(table.all_sources(client))) {
    ids.insert(record.ticket.id);
    for (const SourceTicket ticket : record.facts->replaced) ids.insert(ticket.id);
  }
  return ids;
}

// The ids that do not fit count as strays too.
Strays strays_beside(const std::set<std::uint64_t>& known_ids, std::uint64_t through) {
  Strays strays{{known_ids.begin(), known_ids.end()}, through};
  strays.known_ids.resize(std::min(known_ids.size(), Strays::kMostKnown));
  return strays;
}

// The first rows and then ever fewer, since the file may have had any length when it was loaded. Very few may be left,
// so it also takes those at the positions of strays.
Result<> add_sample(const Schema& schema, const NamedFile& named, std::uint64_t first_rows, const Positions& strays,
                    Samples& samples) {
  RowHasher hasher(schema, kMaxColumns);
  std::uint64_t position = 0;
  std::uint64_t next = 1;
  return named.file.visit(0, named.file.rows(), [&](const ReadRow& row) {
    ++position;
    if (position == next || strays.contains(position))
      samples.emplace(SoughtRow{position, hasher.hash_of(row)}, &named);
    if (position == next) next += position / first_rows + 1;
  });
}

// For each file, the ids without a record that have one of its sampled rows.
Result<std::map<const NamedFile*, std::set<std::uint64_t>>> find_candidates(Client& client, const RemoteTable& table,
                                                                            const Samples& samples,
                                                                            const std::set<std::uint64_t>& known_ids) {
  std::set<SoughtRow> sought;
  for (const auto& [row, named] : samples) sought.insert(row);
  std::map<const NamedFile*, std::set<std::uint64_t>> candidates;
  for (const EqualRow& row : TH_TRY(table.find_equal_rows(client, sought))) {
    const std::uint64_t id = source_id_of(row.digest, row.sought.position);
    if (known_ids.contains(id) || !may_be_of_a_file(id)) continue;
    for (auto [one, end] = samples.equal_range(row.sought); one != end; ++one) candidates[one->second].insert(id);
  }
  return candidates;
}

SoughtRow by_digest(std::uint64_t position, std::int64_t digest) {
  return {position, static_cast<std::uint64_t>(digest)};
}

}  // namespace

Result<std::map<std::string, std::uint64_t>> find_lost_ids(Client& client, const RemoteTable& table,
                                                           std::span<const NamedFile* const> files) {
  std::map<std::string, std::uint64_t> ids;
  if (files.empty()) return ids;
  Samples samples;
  // Each kMostSoughtRows cost a scan.
  const std::uint64_t first_rows = std::max<std::uint64_t>(16, kMostSoughtRows / 8 / files.size());
  const std::set<std::uint64_t> known_ids = TH_TRY(list_known_ids(client, table));
  Positions strays;
  if (table.level() >= kPinningLevel && files.size() == 1)
    strays = TH_TRY(table.find_strays(client, strays_beside(known_ids, files.front()->file.rows()))).first;
  for (const NamedFile* named : files) TH_TRY(add_sample(table.schema(), *named, first_rows, strays, samples));
  auto candidates = TH_TRY(find_candidates(client, table, samples, known_ids));

  std::set<SoughtRow> sought;
  for (const auto& [row, named] : samples) {
    for (const std::uint64_t id : candidates[named])
      sought.insert(by_digest(row.position, digest_of(id, row.position)));
  }
  std::map<SoughtRow, std::uint64_t> hashes;
  for (const EqualRow& row : TH_TRY(table.find_equal_rows(client, sought)))
    hashes[by_digest(row.sought.position, row.digest)] = row.sought.hash;

  // Of an id's stored rows that equal the sample over those that differ. Files of different days may share a few.
  std::map<std::pair<std::string, std::uint64_t>, std::int64_t> leads;
  for (const auto& [row, named] : samples) {
    for (const std::uint64_t id : candidates[named]) {
      const auto stored = hashes.find(by_digest(row.position, digest_of(id, row.position)));
      if (stored != hashes.end()) leads[{named->name, id}] += stored->second == row.hash ? 1 : -1;
    }
  }
  std::multimap<std::int64_t, std::pair<std::string, std::uint64_t>, std::greater<>> ranked;
  for (const auto& [pair, lead] : leads) ranked.emplace(lead, pair);
  std::set<std::uint64_t> taken;
  for (const auto& [lead, pair] : ranked) {
    if (lead > 0 && !ids.contains(pair.first) && taken.insert(pair.second).second) ids.insert(pair);
  }
  return ids;
}

// All rows of an id come from one source, so one of them shows that it is not this file.
Result<bool> is_wholly_gone(Client& client, const RemoteTable& table, const CheckedFile& file) {
  // A new schema may have given its rows their numbers, or other keys.
  if (table.level() < kPinningLevel || *table.schema().first_version != 0) return false;
  Strays strays = strays_beside(TH_TRY(list_known_ids(client, table)), file.rows());
  const Positions positions = TH_TRY(table.find_strays(client, strays)).first;
  if (positions.empty()) return true;
  if (positions.contains(0) || positions.size() > Strays::kMostSought) return false;
  RowHasher hasher(table.schema(), kMaxColumns);
  std::uint64_t position = 0;
  TH_TRY(file.visit(0, file.rows(), [&](const ReadRow& row) {
    if (positions.contains(++position)) strays.sought.push_back({position, hasher.hash_of({.as_read = row.as_read})});
  }));
  return TH_TRY(table.find_strays(client, std::move(strays))).second == 0;
}

}  // namespace th::load
