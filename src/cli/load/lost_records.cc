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

}  // namespace

Result<> check_lost_records(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                            const Choices& choices, SourcePlan& plan) {
  if (table.rescues() == 0 || plan.new_ids().empty()) return {};
  struct Search {
    const NamedFile* named;
    SourceRecord source;
    std::set<SoughtRow> rows;
  };
  std::map<std::uint64_t, Search> searches;
  std::set<SoughtRow> sought;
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
    sought.insert(search.rows.begin(), search.rows.end());
  }

  const std::vector<EqualRow> equal = TH_TRY(table.find_equal_rows(client, {sought.begin(), sought.end()}));
  if (equal.empty()) return {};
  std::set<std::uint64_t> known_ids;
  for (const SourceRecord& record : TH_TRY(table.all_sources(client))) known_ids.insert(record.ticket.id);
  for (auto& [new_id, search] : searches) {
    auto& [named, source, rows] = search;
    std::map<std::uint64_t, std::size_t> rows_by_id;
    for (const EqualRow& row : equal) {
      if (rows.contains(row.sought)) ++rows_by_id[source_id_of(row.digest, row.sought.position)];
    }
    std::erase_if(rows_by_id, [&known_ids](const auto& entry) { return known_ids.contains(entry.first); });
    if (rows_by_id.empty()) continue;
    if (!choices.resend) {
      return refuse(*named,
                    "disks have been declared lost, and the table has some of its rows but no record of them. If it "
                    "was loaded before, run `tallyhost load --resend`, which stores the missing rows, with any that "
                    "were deleted or have expired. If its rows only look the same, give --new-log={}",
                    shell_word(named->name));
    }
    // The partitions may remember the lost record's generation, which rose with each earlier rescue.
    constexpr std::uint64_t kLateGeneration = std::uint64_t{1} << 60U;
    source.ticket = {std::ranges::max_element(rows_by_id, {}, [](const auto& entry) { return entry.second; })->first,
                     kLateGeneration};
    source.ticket.see(table.rescues());
    known_ids.insert(source.ticket.id);
    plan.want(source);
  }
  return {};
}

}  // namespace th::load
