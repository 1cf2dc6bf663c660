#include "partition/taken_rows.h"

#include "base/codec.h"

namespace th {
namespace {

// A stretch takes up to 21 bytes, and the note must fit a string.
constexpr std::size_t kMostStretches = 190;

WriteId id_of(TableId table, std::uint64_t source) { return id_of_note("source", table, source); }

}  // namespace

void TakenRows::Note::add(Stretch more) {
  if (more.through <= more.after) return;
  std::erase_if(stretches, [&more](const Stretch& one) {
    if (one.through < more.after || one.after > more.through) return false;
    more = {std::min(one.after, more.after), std::max(one.through, more.through)};
    return true;
  });
  stretches.insert(std::ranges::upper_bound(stretches, more.after, {}, &Stretch::after), more);
}

Result<TakenRows> TakenRows::recall(WriteMemory& writes, TableId table, const SourceSpan& span) {
  TakenRows taken(span, id_of(table, span.ticket.id));
  const std::optional<Bytes> stored = TH_TRY(writes.recall(taken.id_));
  taken.before_ = decode<Note>(stored.value_or(Bytes())).value_or(Note());
  if (taken.before_.generation < span.ticket.generation) taken.before_ = {span.ticket.generation};
  taken.before_.add({0, span.position});
  taken.after_ = taken.before_;
  taken.after_.add({span.after, span.through});
  return taken;
}

Result<> TakenRows::settle(WriteMemory& writes, const SettleSources& settled, std::int64_t place) {
  for (const auto& [table, ticket, position] : settled.sources) {
    if (!TH_TRY(writes.recall(id_of(table, ticket.id)))) continue;
    const SourceSpan span{.ticket = ticket, .position = position, .lasts = true};
    const TakenRows taken = TH_TRY(recall(writes, table, span));
    if (taken.admit()) TH_TRY(taken.remember(writes, settled.resend_us, place));
  }
  return {};
}

Result<bool> TakenRows::is_ahead_of(WriteMemory& writes, TableId table, const SourceRecord& record) {
  const SourceSpan span{record.ticket.in_partitions(), record.position};
  return TH_TRY(recall(writes, table, span)).is_ahead();
}

Result<std::uint64_t> TakenRows::latest_generation(WriteMemory& writes, TableId table, std::uint64_t id) {
  const SourceSpan span{{id}};
  return TH_TRY(recall(writes, table, span)).before_.generation;
}

Result<> TakenRows::admit() const {
  if (before_.generation > span_->ticket.generation) return source_fenced();
  if (after_.stretches.size() <= kMostStretches || span_->after <= span_->position) return {};
  return fail(Code::unavailable, "overloaded", "earlier pieces of this source have yet to be stored");
}

std::optional<std::vector<std::uint32_t>> TakenRows::new_rows() const {
  std::vector<std::uint32_t> fresh;
  auto stretch = before_.stretches.begin();
  std::uint64_t position = span_->after;
  for (std::uint32_t row = 0; row < span_->steps.size(); ++row) {
    position += span_->steps[row];
    while (stretch != before_.stretches.end() && stretch->through < position) ++stretch;
    if (stretch == before_.stretches.end() || position <= stretch->after) fresh.push_back(row);
  }
  if (fresh.size() == span_->steps.size()) return std::nullopt;
  return fresh;
}

Result<> TakenRows::remember(WriteMemory& writes, std::int64_t resend_us, std::int64_t place) const {
  const WriteId resent{.resend_us = span_->lasts && is_ahead() ? kForEver : resend_us};
  return writes.put(id_, encode(after_), writes.end_of_resends(resent), place);
}

}  // namespace th
