#include "cli/follow/pg_note.h"

#include "base/codec.h"

namespace th::follow {

PgPastColumns PgPastColumns::of(const PgColumns& columns) {
  PgPastColumns past;
  for (std::size_t position = 0; const std::optional<PgLook::Column>& theirs : columns.theirs) {
    if (theirs)
      past.columns.push_back({theirs->name, theirs->number, theirs->spelling, columns.is_unique_part(position)});
    ++position;
  }
  return past;
}

void PgPastColumns::put_into(PgLook& look) const {
  look.columns.clear();
  look.keys.assign(1, {});
  for (const Column& column : columns) {
    look.columns.push_back({.name = column.name, .number = column.number, .spelling = column.spelling});
    if (column.is_unique_part) look.keys.front().columns.push_back(column.number);
  }
}

Result<PgNote> PgNote::of(const FeedState& state) { return state.note.empty() ? PgNote() : decode<PgNote>(state.note); }

Bytes PgNote::encode(const std::string& system, std::uint32_t table, const PgFeed& feed) {
  PgNote note{system, table};
  note.feed.set(3, th::encode(feed));  // No follower runs at a lower level.
  return th::encode(note);
}

Result<PgFeed> PgNote::read_feed() const { return feed->empty() ? PgFeed() : decode<PgFeed>(*feed); }

Result<std::uint64_t> feed_id_of(const FeedState& state, std::uint64_t record) {
  const PgNote note = TH_TRY(PgNote::of(state));
  const PgFeed feed = TH_TRY(note.read_feed());
  return feed.id != 0 ? feed.id : record;
}

}  // namespace th::follow
