#include "archive/standby/cut.h"

#include "archive/image.h"
#include "results/restore.h"

namespace th::archive {
namespace {

constexpr std::uint64_t kMostBytes = 32_MiB;  // Of one cut, but for its last segment.
constexpr std::uint64_t kMostSegments = 256;

std::unexpected<Error> gap(GroupId group, LogIndex after) {
  return fail(Code::corrupt, "log_gap", "the log of group {} has a gap after entry {}", group, after);
}

// Ends with the last point that fits, if any does. What lies before a damaged segment is still of use.
Result<std::vector<Segment>> read_segments(ObjectStore& store, const Head& head, const Route& route) {
  std::vector<std::string> names;
  for (std::uint64_t at = route.segment; at < route.span.end_segment && names.size() < kMostSegments; ++at)
    names.push_back(head.segment_name(at));
  std::vector<Segment> segments;
  SegmentReader reader(store, names);
  std::size_t through_point = 0;
  for (std::uint64_t size_bytes = 0; segments.size() < names.size() && size_bytes < kMostBytes;) {
    Result<Segment> segment = reader.next();
    if (!segment && through_point > 0) break;
    segments.push_back(TH_TRY(std::move(segment)));
    if (segments.back().point) through_point = segments.size();
    for (const LogPage& page : segments.back().pages) {
      for (const LoggedCommand& command : page.commands) size_bytes += command.bytes.size();
    }
  }
  if (through_point > 0) segments.resize(through_point);
  return segments;
}

// Turns pages into steps, and moves a position past them.
class StepMaker {
 public:
  explicit StepMaker(Position& position) : position_(position) { history_.reset(*position.primary); }

  Result<> take(LogPage page) {
    if (page.group == kCatalogGroup) return replay_catalog(std::move(page));
    if (!position_.counts.contains(page.group)) return gap(page.group, {});
    Pending& pending =
        pending_.try_emplace(page.group, step_count::index_of(position_.counts[page.group])).first->second;
    if (page.after > pending.through) return gap(page.group, pending.through);
    for (LoggedCommand& command : page.commands) {
      if (command.index <= pending.through) continue;
      if (pending.size_bytes > 0 && pending.size_bytes + command.bytes.size() > RestoreStep::kUsualBytes)
        TH_TRY(flush(page.group, pending));
      pending.through = command.index;
      pending.size_bytes += command.bytes.size();
      pending.commands.push_back(std::move(command.bytes));
    }
    pending.through = std::max(pending.through, page.through);
    return {};
  }

  Result<std::vector<std::vector<GroupStep>>> finish() && {
    for (auto& [group, pending] : pending_) TH_TRY(flush(group, pending));
    if (history_.catalog()->version != position_.primary->version) position_.primary = history_.catalog();
    std::ranges::move(of_results_, std::back_inserter(of_partitions_));
    return std::move(of_partitions_);
  }

 private:
  struct Pending {
    LogIndex through;
    std::vector<Bytes> commands;
    std::uint64_t size_bytes = 0;
    std::size_t steps = 0;
  };

  Result<> replay_catalog(LogPage page) {
    LogIndex& index = position_.cursor.catalog_index;
    if (page.after > index) return gap(kCatalogGroup, index);
    std::erase_if(page.commands, [&](const LoggedCommand& command) { return command.index <= index; });
    index = std::max(index, page.through);
    return replay(history_, page.commands);
  }

  Result<> flush(GroupId group, Pending& pending) {
    const std::uint64_t to = step_count::following(position_.fill, pending.through);
    const std::uint64_t from = std::exchange(position_.counts[group], to);
    if (from == to) return {};
    const bool holds_rows = kind_of(group) == GroupKind::partition;
    std::vector<std::vector<GroupStep>>& rounds = holds_rows ? of_partitions_ : of_results_;
    rounds.resize(std::max(rounds.size(), pending.steps + 1));
    StepSink sink = [&](Bytes body) {
      rounds[pending.steps++].push_back(leap(group, from, from, to, std::move(body)));
      return Result<>();
    };
    pending.size_bytes = 0;
    if (holds_rows) return cut_commands(std::exchange(pending.commands, {}), sink);
    Term& newest = position_.cursor.newest_term;
    newest = std::max(newest, TH_TRY(results::cut_commands(std::exchange(pending.commands, {}), sink)));
    return {};
  }

  Position& position_;
  CatalogHistory history_;
  std::map<GroupId, Pending> pending_;
  std::vector<std::vector<GroupStep>> of_partitions_;
  std::vector<std::vector<GroupStep>> of_results_;
};

Result<Cut> follow(ObjectStore& store, const Head& head, const Route& route, Position position) {
  std::vector<Segment> segments = TH_TRY(read_segments(store, head, route));
  Cut cut{.reached = std::move(position), .written = head.written};
  StandbyCursor& cursor = cut.reached.cursor;
  cursor.segment = route.segment + segments.size();
  if (!segments.empty()) cursor.writer = writer_of(head, cursor.segment - 1);
  const bool is_at_end = cursor.segment == route.span.end_segment;
  const std::optional<Point> point = is_at_end ? route.span.until : segments.back().point;
  cut.reached.is_at_point = point.has_value();
  if (point) cursor.time_us = std::max(cursor.time_us, point->time_us);
  cut.is_latest = is_at_end && route.span.base == head.spans.back().base;
  if (segments.empty()) return cut;
  StepMaker maker(cut.reached);
  for (Segment& segment : segments) {
    for (LogPage& page : segment.pages) TH_TRY(maker.take(std::move(page)));
  }
  cut.rounds = TH_TRY(std::move(maker).finish());
  return cut;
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

Result<Cut> read_cut(ObjectStore& store, std::uint64_t label, Position from, Level level, bool awaits_end) {
  const Head head = TH_TRY(read_followed_head(store, label));
  const Route route = TH_TRY(choose_route(head, from.cursor));
  if (route.needs_fill) return Cut{.new_base = route.span};
  const std::optional<Span> later = later_span(head, from.cursor.base);
  Result<Cut> cut = follow(store, head, route, std::move(from));
  if (is_lost(cut) && later && later->first_segment > route.segment) return Cut{.new_base = later};
  if (!cut) return cut;
  TH_TRY(check_level_of(*cut->reached.primary, level));
  if (!awaits_end || !cut->is_latest) return cut;
  const std::optional<HandedOver> end = TH_TRY(read_mark<HandedOver>(store, kHandedOverName, label));
  cut->is_the_end = end && end->epoch <= route.span.until.epoch;
  return cut;
}

}  // namespace th::archive
