#include "cli/load/parting.h"

#include <ranges>

#include "cli/load/file_sender.h"

namespace th::load {
namespace {

struct Sighting {
  bool key = false;     // A row has its key,
  bool values = false;  // and also its values, unless it is known by a digest.
  std::string refusal;  // If the table holds it without the columns that it has gained.
};

Result<Sighting> look_for(Client& client, const std::string& table, const PlacedLine& placed) {
  Query query = placed.query;
  query.insert({{"look", "rows"}, {"check_source", "true"}});
  const auto answer = client.send_retrying(insert_request(table, query, Format::json, placed.line));
  if (!answer && answer.error().reason == "same_start") return Sighting{.refusal = answer.error().detail};
  if (!answer && (answer.error().code == Code::bad_request || answer.error().code == Code::too_large))
    return Sighting();  // No such row can be stored.
  Counts counts = TH_TRY(parse_counts(TH_TRY(answer)));
  return Sighting{counts["duplicates"] + counts["skipped"] > 0, counts["duplicates"] > 0};
}

std::unexpected<Error> stored_so(const Parting& parting) {
  return fail(Code::conflict, "same_start",
              "the table holds its rows {}. To keep those, set {}; to store them anew, first delete them in that "
              "way. If they are other rows, set {}",
              parting.how, parting.flags, parting.way_on);
}

// In a regular series, a row's new key may be the old key of another. So it speaks for the new reading only with the
// row's values, and against it with others.
Result<> refuse_if_all_stored_so(Client& client, const std::string& table, const Parting& parting) {
  bool for_new = false;
  bool against_new = false;
  for (std::size_t at = 0; at < parting.old_lines.size(); ++at) {
    if (!TH_TRY(look_for(client, table, parting.old_lines[at])).values) return {};
    const Sighting now = TH_TRY(look_for(client, table, parting.new_lines[at]));
    for_new = for_new || now.values;
    against_new = against_new || (now.key && !now.values);
  }
  return for_new && !against_new ? Result<>() : stored_so(parting);
}

}  // namespace

PlacedLine place_line(std::string line, Query query, const RowRun& before) {
  query["skipped_lines"] = query["skipped_rows"] = std::to_string(before.rows);
  query["skipped_digest"] = std::to_string(before.digest);
  return {std::move(query), std::move(line)};
}

Result<std::size_t> find_piece_after_gap(Client& client, const std::string& table, std::span<const PieceEnd> ends) {
  if (ends.size() < 2 || TH_TRY(look_for(client, table, ends.front().last_row)).key) return 0;
  for (const PieceEnd& end : ends.subspan(1) | std::views::reverse) {
    if (TH_TRY(look_for(client, table, end.last_row)).key) return end.piece + 1;
  }
  return 0;
}

Result<> refuse_if_stored_so(Client& client, const std::string& table, const Parting& parting) {
  if (parting.shifts_keys) return refuse_if_all_stored_so(client, table, parting);
  for (std::size_t at = 0; at < parting.old_lines.size(); ++at) {
    const Sighting old = TH_TRY(look_for(client, table, parting.old_lines[at]));
    // The row of an update need not have the stored values.
    const bool stored = parting.old_lines[at].query.contains("on_conflict") ? old.key : old.values;
    if (!stored && old.refusal.empty()) continue;
    if (TH_TRY(look_for(client, table, parting.new_lines[at])).key) return {};
    if (stored) return stored_so(parting);
    return fail(Code::conflict, "same_start", "as read with {}, {}", parting.flags, old.refusal);
  }
  return {};
}

}  // namespace th::load
