#include "archive/image.h"

#include "results/restore.h"

namespace th::archive {
namespace {

// Every group gathers this much of its log before it is sent: 300 MiB with 1,200 partitions.
constexpr std::uint64_t kReplayStepBytes = 256_KiB;

// The steps of one group.
class GroupCutter {
 public:
  GroupCutter(const Image& image, GroupId group, const GroupSink& sink)
      : image_(image),
        group_(group),
        sink_(std::bind_front(std::cref(sink), group)),
        follower_(image.groups[group.value].index, image.through) {}

  Result<> begin(ObjectStore& store) {
    const std::string folder = fmt::format("{}/{}", image_.blocks, group_);
    const Checkpoint& checkpoint = image_.groups[group_.value];
    if (holds_results()) {
      newest_term_ = TH_TRY(results::cut_results(store, folder, group_, checkpoint, sink_));
      return {};
    }
    const auto began = group_.value < image_.began.size() ? std::optional(image_.began[group_.value]) : std::nullopt;
    return cut_partition(store, folder, checkpoint, began, sink_);
  }

  Result<> replay(LogPage page) {
    for (LoggedCommand& command : TH_TRY(follower_.take(std::move(page)))) {
      if (pending_bytes_ + command.bytes.size() > kReplayStepBytes) TH_TRY(flush());
      pending_bytes_ += command.bytes.size();
      pending_.push_back(std::move(command.bytes));
    }
    return {};
  }

  Result<Term> finish(const std::vector<PutTable>& tables) {
    TH_TRY(flush());
    if (const auto ids = image_.missing_ids.find(group_); ids != image_.missing_ids.end())
      TH_TRY(cut_missing_ids(ids->second, sink_));
    TH_TRY(holds_results() ? results::cut_ending(sink_) : cut_ending(tables, sink_));
    return newest_term_;
  }

 private:
  bool holds_results() const { return kind_of(group_) == GroupKind::results; }

  Result<> flush() {
    if (std::exchange(pending_bytes_, 0) == 0) return {};
    if (!holds_results()) return cut_commands(std::exchange(pending_, {}), sink_);
    newest_term_ = std::max(newest_term_, TH_TRY(results::cut_commands(std::exchange(pending_, {}), sink_)));
    return {};
  }

  const Image& image_;
  GroupId group_;
  StepSink sink_;
  LogFollower follower_;
  std::vector<Bytes> pending_;
  std::uint64_t pending_bytes_ = 0;
  Term newest_term_;
};

}  // namespace

// With its unfinished jobs, a catalog has every table at a version that no partition is past. Stages are left
// out, since nobody goes on with one in the new cluster.
std::vector<PutTable> tables_of(const Catalog& catalog) {
  std::vector<PutTable> tables;
  const auto add = [&](const TableInfo& table) {
    tables.emplace_back(table.id, table.version, table.schema).first_generation.set(catalog.level, *table.first_id);
  };
  for (const auto& [name, table] : catalog.tables) add(table);
  for (const auto& [name, job] : catalog.table_jobs) {
    if (!job.drop && !name.contains('#')) add(job.table);
  }
  return tables;
}

std::uint64_t Image::size_bytes() const {
  std::uint64_t total = 0;
  for (const Checkpoint& group : groups) total += size_of(group);
  return total;
}

Result<std::vector<LoggedCommand>> LogFollower::take(LogPage page) {
  if (seen_ ? page.after != *seen_ : page.after > checkpoint_)
    return fail(Code::corrupt, "log_gap", "the log of group {} has a gap before entry {}", page.group,
                page.after.next());
  seen_ = page.through;
  std::erase_if(page.commands,
                [&](const LoggedCommand& one) { return one.index <= checkpoint_ || one.epoch > through_; });
  return std::move(page.commands);
}

Result<Term> cut_steps(ObjectStore& store, const Image& image, const GroupSink& sink, unsigned lane, unsigned lanes) {
  std::map<GroupId, GroupCutter> cutters;
  for (GroupId group = result_group(lane); group.value < image.groups.size(); group.value += lanes)
    TH_TRY(cutters.try_emplace(group, image, group, sink).first->second.begin(store));
  SegmentReader reader(store, image.segments);
  for (std::size_t at = 0; at < image.segments.size(); ++at) {
    Segment segment = TH_TRY(reader.next());
    for (LogPage& page : segment.pages) {
      if (const auto cutter = cutters.find(page.group); cutter != cutters.end())
        TH_TRY(cutter->second.replay(std::move(page)));
    }
  }
  const std::vector<PutTable> tables = tables_of(image.catalog);
  Term newest;
  for (auto& [group, cutter] : cutters) newest = std::max(newest, TH_TRY(cutter.finish(tables)));
  return newest;
}

Result<Bytes> read_module(ObjectStore& store, const ServiceVersion& version) {
  const std::string name = artifact_name(version.artifact);
  Bytes bytes = TH_TRY(store.get(name));
  if (sha256(bytes) != version.artifact) return fail(Code::corrupt, "checksum", "{} has the wrong checksum", name);
  return bytes;
}

}  // namespace th::archive
