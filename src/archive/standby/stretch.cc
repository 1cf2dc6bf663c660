#include "archive/standby/stretch.h"

namespace th::archive {
namespace {

// A reading ends after either, but takes all that it has asked the store for.
constexpr std::uint64_t kMostBytes = 8_MiB;
constexpr std::uint64_t kMostSegments = 256;

// A purge drops the span that would show that the new one's logs go on from it, so its base says so.
Result<Route> find_route(ObjectStore& store, const Head& head, StandbyCursor& cursor) {
  const Route route = TH_TRY(choose_route(head, cursor));
  if (!route.needs_fill || route.span.first_segment != cursor.segment) return route;
  const Base base = TH_TRY(read<Base>(store, name_in(kBases, route.span.base)));
  if (base.follows.is_left_out() || *base.follows != Base::Forerunner{*cursor.span, cursor.writer}) return route;
  cursor.span.set(kPinningLevel, route.span.base);
  return choose_route(head, cursor);
}

Result<> read_segments(ObjectStore& store, const Head& head, const Span& span, std::size_t reads_at_once,
                       Backlog& backlog, Stretch& stretch) {
  StandbyCursor& cursor = stretch.next;
  const auto reach = [&](Point point) {
    backlog.note_point();
    stretch.end = {point, cursor};
  };
  const std::uint64_t end = std::min(span.end_segment, cursor.segment + kMostSegments);
  for (std::uint64_t size_bytes = 0; cursor.segment < end && size_bytes < kMostBytes;) {
    std::vector<std::string> names;
    for (std::uint64_t at = cursor.segment; at < end && names.size() < reads_at_once; ++at)
      names.push_back(head.segment_name(at));
    SegmentReader reader(store, names);
    for (std::size_t left = names.size(); left > 0; --left) {
      Segment segment = TH_TRY(reader.next());
      for (const LogPage& page : segment.pages) {
        for (const LoggedCommand& command : page.commands) size_bytes += command.bytes.size();
      }
      const std::optional<Point> point = segment.point;
      TH_TRY(backlog.add(std::move(segment)));
      cursor.writer = writer_of(head, cursor.segment++);
      if (point) reach(*point);
    }
  }
  if (cursor.segment == span.end_segment) reach(span.until);
  return {};
}

}  // namespace

Result<> check_level_of(const Catalog& primary, Level level) {
  if (primary.level <= level) return {};
  return fail(Code::conflict, kOtherLevel,
              "the primary is at level {} and the standby at level {}; upgrade the standby", primary.level, level);
}

Result<Head> read_followed_head(ObjectStore& store, std::uint64_t label) {
  Head head = TH_TRY(read_head(store));
  if (TH_TRY(read_label(store)).id == label) return head;
  return fail(Code::conflict, "replaced", "it was emptied and started anew; run `tallyhost restore --follow` again");
}

Result<Stretch> read_stretch(ObjectStore& store, std::uint64_t label, const StandbyCursor& whole, StandbyCursor next,
                             Backlog& backlog, Level level, bool wants_marks, std::size_t reads_at_once) {
  const Head head = TH_TRY(read_followed_head(store, label));
  // What a deposed writer has stored may lead beyond the next point of its successor.
  if (next.segment != whole.segment && next.writer != writer_of(head, next.segment - 1)) {
    backlog.drop_rest();
    next = whole;
  }
  const Route route = TH_TRY(find_route(store, head, next));
  if (route.needs_fill) return Stretch{.new_base = route.span};
  next.segment = route.segment;
  next.span.set(level, route.span.base);
  Stretch stretch{.next = next, .written = head.written, .latest = head.spans.back().until.epoch};
  // What lies before a damaged segment is still of use.
  const Result<> read = read_segments(store, head, route.span, reads_at_once, backlog, stretch);
  const std::optional<Span> later = later_span(head, next.base);
  if (!stretch.end && is_lost(read) && later && later->first_segment > route.segment) return Stretch{.new_base = later};
  const bool goes_on = !read && is_of_link(read.error()) && stretch.next.segment > route.segment;
  if (!stretch.end && !goes_on) TH_TRY(read);
  stretch.is_latest = stretch.next.segment == route.span.end_segment && route.span.base == head.spans.back().base;
  if (!wants_marks || !stretch.is_latest) return stretch;
  // An error would hide what the backlog has got. Without its marks the stretch is not the latest.
  const Result<Marks> marks = read_marks(store, label, head);
  if (!marks && stretch.next.segment == route.segment) return std::unexpected(marks.error());
  stretch.is_latest = marks.has_value();
  stretch.marks = marks.value_or(Marks());
  return stretch;
}

}  // namespace th::archive
