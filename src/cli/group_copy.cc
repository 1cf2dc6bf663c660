#include "cli/group_copy.h"

#include <thread>

#include "base/contains.h"
#include "base/hash.h"
#include "cli/backup_folder.h"
#include "replica/snapshot_files.h"

namespace th::backup {
namespace {

constexpr std::chrono::seconds kPollWait = 5s;
constexpr Duration kPauseInLine = 100ms;
constexpr Duration kLongestWait = 6h;  // For a place at a leader, and for its snapshot.

}  // namespace

GroupCopy::GroupCopy(Client& client, ObjectStore& store, ClusterId cluster, std::uint64_t backup, GroupId group)
    : client_(client), store_(store), cluster_(cluster), backup_(backup), group_(group), folder_(group_folder(group)) {}

Result<Checkpoint> GroupCopy::copy_held(LogIndex held_at) {
  Result<Checkpoint> stored;
  const auto attempt = [&]() -> Result<> {
    TH_TRY(open());
    stored = copy_hold(held_at);
    const std::string query = stored || stored.error().code != Code::corrupt ? "" : fmt::format("?bad_file={}", file_);
    std::ignore = client_.send({.method = "DELETE", .target = target() + query}, kRequestTimeout);  // Or it times out.
    if (!query.empty()) {
      stored.error().code = Code::unavailable;  // The leader checks its copy, and repairs it.
      advanced_ = false;
    }
    if (stored || stored.error().code == Code::disk_full) return {};  // That disk is ours.
    return std::unexpected(stored.error());
  };
  TH_TRY(persist(attempt, &advanced_));
  return stored;
}

// A large checkpoint takes long to write. Each repeat of the request waits for the same one.
Result<> GroupCopy::open() {
  const HttpRequest request{
      .method = "POST",
      .target = fmt::format("/v1/backup/groups/{}?wait_s={}&backup={}", group_, kPollWait.count(), backup_)};
  for (const auto give_up = std::chrono::steady_clock::now() + kLongestWait;;) {
    const auto response = client_.send(request, kPollWait + 3s);
    const bool in_line = !response && contains(std::array{"slow_snapshot", "other_snapshots"}, response.error().reason);
    if (in_line && std::chrono::steady_clock::now() < give_up) {
      advanced_ = true;
      std::this_thread::sleep_for(kPauseInLine);
      continue;
    }
    snapshot_ = TH_TRY(decode_sealed<OpenedSnapshot>("snapshot", response));
    if (snapshot_.cluster == cluster_) return {};
    return fail(Code::conflict, "other_cluster", "{} is a node of another cluster", client_.url());
  }
}

Result<Checkpoint> GroupCopy::copy_hold(LogIndex held_at) {
  const auto manifest_of = [this](const Checkpoint& checkpoint) {
    return read_manifest(checkpoint, folder_, [this](const CheckpointFile& file) { return read(file); });
  };
  const Manifest latest = TH_TRY(manifest_of(snapshot_.checkpoint));
  const auto hold = std::ranges::find(latest.holds, backup_, &HoldRecord::backup);
  if (hold == latest.holds.end() || hold->state.index != held_at) {
    return fail(Code::conflict, "hold_ended",
                "group {} did not hear from this backup for too long; delete the folder and start again", group_);
  }
  Manifest held = TH_TRY(manifest_of(hold->state));
  TH_TRY(keep_only(hold->state.files));
  rows::Shapes shapes;
  for (TableRecord& table : held.tables) {
    TH_TRY(validate(table.schema));
    for (BlockRecord& block : table.blocks) TH_TRY(copy_live_rows(block, shapes.get(table.id, table.schema)));
    for (BlockRecord& block : table.old_claims) TH_TRY(copy_live_rows(block, OldClaims::shape(shapes)));
    for (BlockRecord& block : table.sources) TH_TRY(copy_live_rows(block, SourceTable::shape(shapes)));
  }
  for (const BlockRecord& block : held.unkeyed_writes) TH_TRY(copy(file_of(block)));
  for (const BlockRecord& block : held.keyed_writes) TH_TRY(copy(file_of(block)));
  for (const BlockRecord& block : held.deleted_versions) TH_TRY(copy(file_of(block)));
  return checkpoint_of(held, held_at);
}

Result<> GroupCopy::keep_only(const std::vector<CheckpointFile>& files) {
  std::map<std::string, Copied> kept;
  for (const CheckpointFile& file : files) {
    const auto found = copied_.find(file.name);
    if (found != copied_.end() && found->second.source_sum == file.sum) kept.insert(*found);
  }
  copied_ = std::move(kept);
  for (const std::string& name : TH_TRY(store_.list(folder_))) {
    if (!copied_.contains(name)) TH_TRY(store_.remove(folder_ + "/" + name));
  }
  return {};
}

Result<> GroupCopy::copy(const CheckpointFile& described) {
  if (!replica::is_plain_name(described.name)) return fail(Code::failed, "file_name", "a node names a file elsewhere");
  if (copied_.contains(described.name)) return {};
  TH_TRY(store_.put(folder_ + "/" + described.name, TH_TRY(read(described))));
  copied_[described.name] = {described.sum};
  return {};
}

// A deleted row never reaches this machine's disk. The node need not rewrite the block, for which it may lack the room.
Result<> GroupCopy::copy_live_rows(BlockRecord& block, const std::shared_ptr<const rows::Shape>& shape) {
  const auto dead = check_block(block.summary, block.dead_stretches, *shape);
  if (!dead || !replica::is_plain_name(block.file_name))
    return fail(Code::failed, "bad_manifest", "a node describes a block that cannot be");
  if (!*dead) return copy(file_of(block));
  std::optional<rows::BlockSummary> summary;
  if (const auto earlier = copied_.find(block.file_name); earlier != copied_.end()) summary = earlier->second.rewritten;
  if (!summary) {
    const rows::BlockImage live =
        TH_TRY(rows::without_dead_rows(shape, {block.summary, TH_TRY(read(file_of(block)))}, *dead));
    TH_TRY(store_.put(folder_ + "/" + block.file_name, live.bytes));
    summary = live.summary;
    copied_[block.file_name] = {block.summary.sum, summary};
  }
  block.summary = *std::move(summary);
  block.dead_stretches.clear();
  return {};
}

Result<Bytes> GroupCopy::read(const CheckpointFile& described) {
  const std::vector<CheckpointFile>& files = snapshot_.checkpoint.files;
  file_ = std::ranges::find(files, described.name, &CheckpointFile::name) - files.begin();
  Bytes bytes;
  while (bytes.size() < described.size_bytes) {
    const HttpRequest request{.method = "GET",
                              .target = fmt::format("{}?file={}&offset={}", target(), file_, bytes.size())};
    const Bytes chunk = TH_TRY(client_.send(request, kRequestTimeout)).body;
    if (chunk.empty()) break;
    bytes += chunk;
    advanced_ = true;
  }
  if (bytes.size() == described.size_bytes && checksum(bytes) == described.sum) return bytes;
  return fail(Code::corrupt, "checksum", "{} has the wrong checksum", described.name);
}

}  // namespace th::backup
