// Chooses the base and the epoch of an archive that a time stands for.

#include <ranges>

#include "archive/image.h"
#include "base/stored.h"
#include "catalog/machine.h"
#include "ingest/formats/timestamps.h"

namespace th::archive {
namespace {

std::string list_times(const std::vector<Span>& spans) {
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
  return fail(Code::bad_request, "no_such_time", "it does not hold {}, but only the times {}",
              format_timestamp(*time_us), list_times(head.spans));
}

// Up to the first that is missing, which fails whoever needs it.
Result<std::vector<std::string>> list_segments(ObjectStore& store, const Head& head, const Span& span) {
  std::vector<std::string> names;
  std::string folder;
  std::vector<std::string> present;
  for (std::uint64_t number = span.first_segment; number < span.end_segment; ++number) {
    const std::string& name = names.emplace_back(head.segment_name(number));
    if (const std::string own = name.substr(0, name.rfind('/')); std::exchange(folder, own) != own)
      present = TH_TRY(store.list(folder));
    if (!std::ranges::binary_search(present, std::to_string(number))) break;
  }
  return names;
}

// Between two points, epochs and time pass alike, and any epoch is a cut. The clocks may have been wrong for a while,
// so the last two points around the time count. Damage beyond them does no harm.
Result<Epoch> choose_epoch(ObjectStore& store, const Span& span, const std::vector<std::string>& segments,
                           std::int64_t time_us) {
  if (time_us == span.until.time_us) return span.until.epoch;
  Point before = span.from;
  std::optional<Point> after;
  for (const std::string& name : segments) {
    const Result<Segment> segment = read<Segment>(store, name);
    if (!segment && after) break;
    if (!segment) return std::unexpected(segment.error());
    if (!segment->point || segment->point->epoch < span.from.epoch) continue;
    if (segment->point->time_us <= time_us) {
      before = *segment->point;
      after.reset();
    } else if (!after) {
      after = segment->point;
    }
  }
  const Point next = after.value_or(span.until);
  const auto early_us = static_cast<std::uint64_t>(next.time_us - time_us);
  if (before.time_us == time_us || early_us >= next.epoch.value - before.epoch.value) return before.epoch;
  return Epoch(next.epoch.value - early_us);
}

Result<Catalog> read_catalog(ObjectStore& store, const Image& image) {
  const std::vector<CheckpointFile>& files = image.groups[kCatalogGroup.value].files;
  if (files.size() != 1) return fail(Code::corrupt, "bad_base", "its base has no catalog");
  const std::string name = fmt::format("{}/{}/{}", image.blocks, kCatalogGroup, files[0].name);
  const Bytes bytes = TH_TRY(store.get(name));
  if (checksum(bytes) != files[0].sum) return fail(Code::corrupt, "checksum", "{} is damaged", name);
  return decode_catalog_file(bytes);
}

// Brings the catalog to the image's epoch, and leaves out the segments after it. Returns how many commands there are
// to replay in all groups.
Result<std::uint64_t> replay_catalog(ObjectStore& store, Image& image) {
  CatalogHistory history;
  history.reset(TH_TRY(read_catalog(store, image)));
  std::vector<LogFollower> followers;
  for (const Checkpoint& group : image.groups) followers.emplace_back(group.index, image.through);
  std::uint64_t count = 0;
  for (std::size_t at = 0; at < image.segments.size(); ++at) {
    Segment segment = TH_TRY(read<Segment>(store, image.segments[at]));
    if (segment.point && segment.point->epoch >= image.through) image.segments.resize(at + 1);
    for (LogPage& page : segment.pages) {
      const GroupId group = page.group;
      if (group.value >= followers.size()) return fail(Code::corrupt, "bad_base", "its base has no group {}", group);
      const std::vector<LoggedCommand> commands = TH_TRY(followers[group.value].take(std::move(page)));
      count += commands.size();
      if (group == kCatalogGroup) TH_TRY(replay(history, commands));
    }
  }
  image.catalog = *history.catalog();
  return count;
}

}  // namespace

Result<> replay(CatalogHistory& history, const std::vector<LoggedCommand>& commands) {
  for (const LoggedCommand& command : commands) {
    if (!history.apply(command.bytes))
      return fail(Code::failed, kNewerFormat, "catalog entry {} is of a newer release", command.index);
  }
  return {};
}

Result<Image> find_image(ObjectStore& store, std::optional<std::int64_t> time_us) {
  const Label label = TH_TRY(read<Label>(store, kLabelName));
  const Head head = TH_TRY(read_head(store));
  const Span span = TH_TRY(choose_span(head, time_us));
  Image image{.time_us = time_us.value_or(span.until.time_us), .blocks = name_in(kBlocks, span.era)};
  image.groups = TH_TRY(read<Base>(store, name_in(kBases, span.base))).groups;
  if (image.groups.size() <= kFirstPartitionGroup) return fail(Code::corrupt, "bad_base", "its base lacks groups");
  image.segments = TH_TRY(list_segments(store, head, span));
  image.through = TH_TRY(choose_epoch(store, span, image.segments, image.time_us));
  const std::uint64_t commands = TH_TRY(replay_catalog(store, image));
  image.id = fmt::format("{:016x}", checksum(fmt::format("{} {}", span.base, commands), label.id));
  return image;
}

}  // namespace th::archive
