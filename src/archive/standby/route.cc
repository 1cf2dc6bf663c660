#include "archive/standby/route.h"

#include <ranges>

namespace th::archive {
namespace {

// A deposed writer may have stored segments whose numbers its successor has used again. They had only committed
// entries, so the groups pass over what the successor's repeat.
std::uint64_t next_segment(const Head& head, const StandbyCursor& cursor) {
  const auto later = std::ranges::find_if(head.writers, [&](const auto& one) { return one.second > cursor.writer; });
  return later == head.writers.end() ? cursor.segment : std::min(cursor.segment, later->first);
}

// A span's logs have no gap, so it leads on from any of its segments that the standby has had. One that merely begins
// where the standby stands may follow a break, after which a group can have other entries at the same places.
bool leads_on(const Head& head, std::size_t at, const StandbyCursor& cursor, std::uint64_t segment) {
  const Span& span = head.spans[at];
  if (segment < span.first_segment || segment > span.end_segment || span.base < cursor.base) return false;
  if (segment > span.first_segment || span.base == cursor.base || span.base == *cursor.span) return true;
  return at > 0 && head.spans[at - 1].until.epoch == span.from.epoch && leads_on(head, at - 1, cursor, segment);
}

}  // namespace

Result<Route> choose_route(const Head& head, const StandbyCursor& cursor) {
  const std::uint64_t segment = next_segment(head, cursor);
  for (const std::size_t at : std::views::iota(std::size_t{0}, head.spans.size()) | std::views::reverse) {
    const Span& span = head.spans[at];
    const bool has_ended = segment == span.end_segment && at + 1 < head.spans.size();
    if (!has_ended && leads_on(head, at, cursor, segment)) return Route{.span = span, .segment = segment};
  }
  if (const std::optional<Span> span = later_span(head, cursor.base)) return Route{.span = *span, .needs_fill = true};
  return fail(Code::unavailable, "no_base",
              "the archive has lost what follows the standby's state, and has no newer base");
}

std::optional<Span> later_span(const Head& head, Epoch base) {
  if (head.spans.empty() || head.spans.back().has_lost || head.spans.back().base <= base) return std::nullopt;
  return head.spans.back();
}

Epoch writer_of(const Head& head, std::uint64_t segment) {
  const auto later = head.writers.upper_bound(segment);
  return later == head.writers.begin() ? Epoch() : std::prev(later)->second;
}

}  // namespace th::archive
