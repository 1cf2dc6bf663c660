// Chooses the base and the epoch of an archive that a time stands for.

#include <ranges>

#include "archive/image.h"
#include "archive/interval.h"
#include "base/stored.h"
#include "catalog/machine.h"
#include "ingest/formats/timestamps.h"

namespace th::archive {
namespace {

std::string list_times(std::vector<Span> spans) {
  if (!std::ranges::all_of(spans, &Span::has_lost)) std::erase_if(spans, std::mem_fn(&Span::has_lost));
  std::string text = format_timestamp(spans.front().from.time_us);
  for (std::size_t at = 1; at < spans.size(); ++at) {
    if (spans[at].from.epoch == spans[at - 1].until.epoch) continue;
    text += fmt::format(" to {}, and from {}", format_timestamp(spans[at - 1].until.time_us),
                        format_timestamp(spans[at].from.time_us));
  }
  return fmt::format("from {} to {}", text, format_timestamp(spans.back().until.time_us));
}

Result<Span> choose_span(const Head& head, std::optional<std::int64_t> time_us) {
  if (head.spans.empty()) return fail(Code::bad_request, "unfinished", "it has no whole base yet");
  for (const Span& span : head.spans | std::views::reverse) {
    if (!time_us || (span.from.time_us <= *time_us && *time_us <= span.until.time_us)) return span;
  }
  for (const Span& span : head.spans) {
    const bool began_by_fast_clocks = span.from.time_us > span.until.time_us;
    if (began_by_fast_clocks && *time_us <= span.until.time_us) return span;
  }
  return fail(Code::bad_request, "no_such_time", "it does not hold {}, but only the times {}",
              format_timestamp(*time_us), list_times(head.spans));
}

// Up to the first that is missing, which fails whoever needs it.
Result<std::vector<std::string>> list_segments(ObjectStore& store, const Head& head, const Span& span) {
  std::vector<std::string> names;
  for (std::uint64_t number = span.first_segment; number < span.end_segment;) {
    std::vector<std::string> some;
    for (; number < span.end_segment && some.size() < kSegmentsOfAFolder; ++number)
      some.push_back(head.segment_name(number));
    const std::size_t present = TH_TRY(count_present(store, some));
    std::ranges::copy(some | std::views::take(present + 1), std::back_inserter(names));
    if (present < some.size()) break;
  }
  return names;
}

Result<Segment> with_advice(Result<Segment> segment, const Span& span, Point reached) {
  if (is_lost(segment) && reached.time_us > span.from.time_us)
    segment.error().detail += "; it is whole up to --to " + format_timestamp(reached.time_us - 1);
  return segment;
}

// Whether the span begins with an undated point. That has a segment.
Result<bool> begins_undated(ObjectStore& store, const Span& span, const std::vector<std::string>& segments) {
  const std::size_t earlier = span.from_segment - span.first_segment;
  if (earlier == 0 || earlier > segments.size()) return false;
  const Segment segment = TH_TRY(read<Segment>(store, segments[earlier - 1]));
  return *segment.is_undated && segment.point && segment.point->epoch == span.from.epoch;
}

// If most clocks were wrong for a while, they have passed the time more than once. The last time counts, unless they
// only leapt over it. Damage beyond the interval does no harm.
Result<Interval> find_interval(ObjectStore& store, const Span& span, const std::vector<std::string>& segments,
                               std::int64_t time_us) {
  std::optional<Interval> found;
  Interval last{.after = span.from, .end = span.from_segment - span.first_segment};
  bool is_undated = TH_TRY(begins_undated(store, span, segments));
  const auto reach = [&](Point point, std::size_t end) {
    last = {last.after, point, last.end, end, std::exchange(is_undated, false)};
    if (time_us < last.before.time_us || time_us >= point.time_us) return;
    if (!found || last.is_undated || !last.leaps() || last.length_us() < found->length_us()) found = last;
  };
  SegmentReader reader(store, std::span(segments).subspan(std::min(last.end, segments.size())));
  for (std::size_t at = last.end; at < segments.size(); ++at) {
    const Result<Segment> segment = with_advice(reader.next(), span, last.after);
    if (found && is_lost(segment)) return *found;
    if (!segment) return std::unexpected(segment.error());
    is_undated = is_undated || *segment->is_undated;
    if (segment->point && !*segment->is_undated) reach(*segment->point, at + 1);
  }
  reach(span.until, segments.size());
  if (found) return *found;
  return fail(Code::bad_request, "no_such_time", "it does not hold {}, as the clocks were wrong then",
              format_timestamp(time_us));
}

std::unexpected<Error> undated(const Interval& interval, std::int64_t time_us) {
  return fail(Code::bad_request, "undated",
              "it cannot tell what was written by {}, as the nodes' clocks disagreed around then; restore the state "
              "before that stretch with --to {}, or the one after it with --to {}",
              format_timestamp(time_us), format_timestamp(interval.before.time_us),
              format_timestamp(interval.after.time_us));
}

// The cut ends with the last command that is dated no later than the time.
Result<Epoch> choose_epoch(ObjectStore& store, const std::vector<std::string>& segments, const Interval& interval,
                           std::int64_t time_us) {
  Epoch through;
  Epoch before_all = interval.before.epoch;
  SegmentReader reader(store, segments);
  for (std::size_t at = 0; at < segments.size(); ++at) {
    const Segment segment = TH_TRY(reader.next());
    for (const LogPage& page : segment.pages) {
      for (const LoggedCommand& command : page.commands) {
        const std::optional<bool> is_in_time =
            at < interval.first ? true : interval.is_in_time({command.epoch, command.time_us}, time_us);
        if (!is_in_time) return undated(interval, time_us);
        if (*is_in_time) through = std::max(through, command.epoch);
        before_all = std::min(before_all, Epoch(command.epoch.value - 1));
      }
    }
  }
  return std::max(through, before_all);
}

// Brings the catalog to the image's epoch. Returns how many commands there are to replay in all groups.
Result<std::uint64_t> replay_catalog(ObjectStore& store, const Span& span, Image& image) {
  CatalogHistory history;
  history.reset(TH_TRY(read_catalog(store, image.blocks, image.groups)));
  const std::string restored_from = history.catalog()->restored_from;
  std::vector<LogFollower> followers;
  for (const Checkpoint& group : image.groups) followers.emplace_back(group.index, image.through);
  std::uint64_t count = 0;
  SegmentReader reader(store, image.segments);
  Point reached = span.from;
  for (std::size_t at = 0; at < image.segments.size(); ++at) {
    Segment segment = TH_TRY(with_advice(reader.next(), span, reached));
    reached = segment.point.value_or(reached);
    for (LogPage& page : segment.pages) {
      const GroupId group = page.group;
      if (group.value >= followers.size()) return fail(Code::corrupt, "bad_base", "its base has no group {}", group);
      const std::vector<LoggedCommand> commands = TH_TRY(followers[group.value].take(std::move(page)));
      count += commands.size();
      if (group == kCatalogGroup) TH_TRY(replay(history, commands));
    }
  }
  image.catalog = *history.catalog();
  if (image.catalog.restored_from != restored_from) {
    return fail(Code::corrupt, "bad_base",
                "its base is from before the cluster was itself restored, and lacks those rows. If that cluster still "
                "runs, start its archive in an empty place");
  }
  return count;
}

}  // namespace

Result<Catalog> read_catalog(ObjectStore& store, const std::string& blocks, const std::vector<Checkpoint>& groups) {
  const std::vector<CheckpointFile>& files = groups[kCatalogGroup.value].files;
  if (files.size() != 1) return fail(Code::corrupt, "bad_base", "its base has no catalog");
  const std::string name = fmt::format("{}/{}/{}", blocks, kCatalogGroup, files[0].name);
  const Bytes bytes = TH_TRY(store.get(name));
  if (checksum(bytes) != files[0].sum) return fail(Code::corrupt, "checksum", "{} is damaged", name);
  return decode_catalog_file(bytes);
}

Result<> replay(CatalogHistory& history, const std::vector<LoggedCommand>& commands) {
  for (const LoggedCommand& command : commands) {
    if (!history.apply(command.bytes))
      return fail(Code::failed, kNewerFormat, "catalog entry {} is of a newer release", command.index);
  }
  return {};
}

Result<Image> find_image(ObjectStore& store, std::optional<std::int64_t> time_us) {
  const Label label = TH_TRY(read_label(store));
  const Head head = TH_TRY(read_head(store));
  const Span span = TH_TRY(choose_span(head, time_us));
  Image image{.time_us = time_us.value_or(span.until.time_us), .blocks = name_in(kBlocks, span.era)};
  image.groups = TH_TRY(read<Base>(store, name_in(kBases, span.base))).groups;
  if (image.groups.size() <= kFirstPartitionGroup) return fail(Code::corrupt, "bad_base", "its base lacks groups");
  image.segments = TH_TRY(list_segments(store, head, span));
  image.through = span.until.epoch;
  if (image.time_us != span.until.time_us) {
    const Interval interval = TH_TRY(find_interval(store, span, image.segments, image.time_us));
    // A point gives the image that it gave while it was the span's end, or a restore of it could not be taken up.
    if (image.time_us == interval.before.time_us) {
      image.segments.resize(interval.first);
      image.through = interval.before.epoch;
    } else {
      if (interval.is_undated) return undated(interval, image.time_us);
      image.segments.resize(interval.end);
      image.through = TH_TRY(choose_epoch(store, image.segments, interval, image.time_us));
    }
  }
  const std::uint64_t commands = TH_TRY(replay_catalog(store, span, image));
  image.id = fmt::format("{:016x}", checksum(fmt::format("{} {}", span.base, commands), label.id));
  return image;
}

}  // namespace th::archive
