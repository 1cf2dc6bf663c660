#include "shard/tree/slice_files.h"

#include "base/check.h"
#include "base/metrics.h"
#include "replica/groups.h"
#include "rows/index/derived_room.h"

namespace th::slices {
namespace {

// The replica spares names that end in kDerivedSuffix.
constexpr std::string_view kCrown = ".slices.derived";
constexpr std::string_view kLeaves = ".leaves.derived";
// A crown is written again once it lacks this share of its rows. A host's year then takes 0.2 s to complete.
constexpr std::uint64_t kUnsavedOneIn = 32;
// Both files are after this long if they hold anything of rows that have gone, so that deleted keys leave the disk.
constexpr Duration kLongestStale = 10min;
// Beside as much as the table takes, so that a small one has room for its families.
constexpr std::uint64_t kLeastRoomBytes = 16_MiB;
// Far more than a block's leaves may take.
constexpr std::uint64_t kLongestRecordBytes = 16_MiB;

bool is_of_slices(std::string_view file) { return file.ends_with(kCrown) || file.ends_with(kLeaves); }
std::string path_of(const std::pair<PartitionId, Digest>& name, std::string_view suffix) {
  return fmt::format("{}/{}{}", replica::folder_of(group_of(name.first)), to_hex(name.second), suffix);
}

// Null unless the list could be of this part.
DeadList dead_of(StoredSlice& stored, const Outline::Part& part) {
  if (stored.stamp == part.stamp) return part.dead;
  auto& dead = stored.dead;
  const bool fits = dead && std::ranges::is_sorted(*dead) && (dead->empty() || dead->back() < part.rows);
  return fits ? std::make_shared<std::vector<std::uint32_t>>(*std::move(dead)) : nullptr;
}

// Whether a leaf that was made with these dead rows is still that of the block's run.
bool is_unchanged(std::uint64_t stamp, const DeadList& dead, const Outline::Part& block, rows::Run run) {
  const auto within = [run](const DeadList& rows) {
    return std::span(std::ranges::lower_bound(*rows, run.begin), std::ranges::lower_bound(*rows, run.end));
  };
  return stamp == block.stamp || (dead && block.dead && std::ranges::equal(within(dead), within(block.dead)));
}

}  // namespace

void SliceFiles::Written::note_crown(const Crown& crown, std::uint64_t size_bytes) {
  crown_bytes = size_bytes;
  unlisted_rows = 0;
  parts.clear();
  for (const StoredSlice& one : crown.slices) parts.emplace_back(one.name, one.stamp);
  std::ranges::sort(parts);
}

// Nothing tells what a damaged crown holds, or what lies between the records.
bool SliceFiles::Written::has_only(const Outline& outline) const {
  std::set<std::pair<std::uint64_t, std::uint64_t>> now;
  for (const Outline::Part& part : outline.parts()) now.emplace(part.name, part.stamp);
  std::uint64_t fresh_bytes = 0;
  for (const auto& [name, record] : records) fresh_bytes += now.contains({name, record.stamp}) ? record.size_bytes : 0;
  return fresh_bytes == leaves_bytes && (crown_bytes == 0) == parts.empty() &&
         std::ranges::all_of(parts, [&](const auto& part) { return now.contains(part); });
}

SliceFiles::SliceFiles(Env& env, SliceStore& store)
    : env_(env),
      store_(store),
      reads_(env.metrics.counter("slice_files_read_total", "Sound files of slices that were read")) {}

std::shared_ptr<const SliceFiles::Written> SliceFiles::find(const Name& name) const {
  const std::lock_guard lock(mutex_);
  const auto found = written_.find(name);
  return found != written_.end() ? found->second : nullptr;
}

// Null says that it has no files.
void SliceFiles::note(const Name& name, std::shared_ptr<const Written> written) {
  const auto size_of = [](const auto& some) { return some ? some->crown_bytes + some->leaves_bytes : 0; };
  const std::lock_guard lock(mutex_);
  size_bytes_ += size_of(written) - size_of(written_[name]);
  written ? void(written_[name] = std::move(written)) : void(written_.erase(name));
}

std::pair<Crown, SliceFiles::Written> SliceFiles::read_crown(const Name& name, const Form& form) {
  const Bytes file = read_file(env_.disk, path_of(name, kCrown)).value_or(Bytes());
  Crown crown = crown_in(file, name.second, form);
  // Without a sound crown, whatever is there is stale already.
  Written written{crown.slices.empty() ? Instant::min() : env_.loop.now()};
  written.note_crown(crown, file.size());
  if (const auto leaves = env_.disk.open(path_of(name, kLeaves), FileSystem::Mode::read))
    written.leaves_bytes = (*leaves)->size().value_or(1);
  for (const Record& record : crown.records) {
    if (record.offset + record.size_bytes <= written.leaves_bytes) written.records[record.name] = record;
  }
  return {std::move(crown), std::move(written)};
}

void SliceFiles::load(const Family& family, PartitionId partition, const Outline& outline) {
  const Name name(partition, family.digest());
  const std::uint64_t era = era_;
  auto [crown, written] = read_crown(name, family.form());
  if (crown.slices.empty()) return;
  TH_PROBE("slices.file_read");
  reads_.Increment();
  absl::flat_hash_map<std::uint64_t, const Outline::Part*> parts;
  for (const Outline::Part& part : outline.parts()) parts[part.name] = &part;
  for (StoredSlice& one : crown.slices) {
    const SliceStore::Key key = SliceStore::Key::in_tree(family.id(), partition, one.name);
    if (!parts.contains(one.name) || store_.find(key, SliceStore::Use::in_passing)) continue;
    const Outline::Part& part = *parts[one.name];
    Kept kept{std::move(one.slice), one.stamp, dead_of(one, part)};
    kept.has_leaves = written.records.contains(one.name);
    store_.put(key, std::move(kept), static_cast<double>(part.rows), SliceStore::Use::lasting);
  }
  // Whoever changes the files notes them first, and afterwards.
  const std::lock_guard lock(mutex_);
  if (era != era_ || written_.contains(name)) return;
  size_bytes_ += written.crown_bytes + written.leaves_bytes;
  written_[name] = std::make_shared<const Written>(std::move(written));
}

std::vector<StoredSlice> SliceFiles::read_leaves(const Name& name, const Record& record, const Form& form) {
  Bytes bytes(std::min(record.size_bytes, kLongestRecordBytes), 0);
  const auto file = env_.disk.open(path_of(name, kLeaves), FileSystem::Mode::read);
  if (file && (*file)->read(record.offset, bytes) && checksum(bytes) == record.sum) return leaves_in(bytes, form);
  TH_PROBE("slices.leaves_refused");
  return {};
}

bool SliceFiles::load_leaves(const Family& family, PartitionId partition, const Outline::Part& block,
                             std::uint32_t leaf) {
  const Name name(partition, family.digest());
  const auto written = find(name);
  if (!written) return false;
  const auto record = written->records.find(block.name);
  if (record == written->records.end() || (record->second.leaves >> leaf & 1) == 0) return false;
  std::vector<StoredSlice> leaves = read_leaves(name, record->second, family.form());
  if (leaves.empty()) return false;
  TH_PROBE("slices.leaves_read");
  const DeadList dead = dead_of(leaves[0], block);
  for (StoredSlice& one : leaves) {
    const SliceStore::Key key = SliceStore::Key::in_tree(family.id(), partition, block.name, one.leaf);
    if (!store_.find(key, SliceStore::Use::in_passing))
      store_.put(key, {std::move(one.slice), one.stamp, dead}, one.leaf.size(), SliceStore::Use::in_passing);
  }
  return true;
}

void SliceFiles::save(PartitionId partition, std::span<const Tree> trees, Saving saving, std::uint64_t era) {
  const std::lock_guard lock(changing_);
  if (era != era_) return;
  if (!trees.empty() && env_.disk.free_bytes().value_or(0) < rows::least_free_for_derived(env_.limits)) trees = {};
  std::map<TableId, std::uint64_t> taken_bytes;
  std::set<Name> wanted;
  for (const Tree& tree : trees) {
    std::uint64_t& taken = taken_bytes[tree.family->input().table];
    if (taken > tree.table_bytes + kLeastRoomBytes) continue;
    const Name name(partition, tree.family->digest());
    Result<Written> written = save(name, tree, saving);
    if (!written) {
      note(name, nullptr);
      swept_.erase(partition);
      continue;
    }
    wanted.insert(name);
    taken += written->crown_bytes + written->leaves_bytes;
    note(name, std::make_shared<const Written>(*std::move(written)));
  }
  if (saving == Saving::all) remove_others(partition, wanted);
}

Result<SliceFiles::Written> SliceFiles::save(const Name& name, const Tree& tree, Saving saving) {
  if (!find(name)) note(name, std::make_shared<const Written>(read_crown(name, tree.family->form()).second));
  Written written = *find(name);
  if (saving == Saving::new_leaves) {
    TH_TRY(write_leaves(name, tree, written));
    return written;
  }
  const Instant now = env_.loop.now();
  if (written.has_only(*tree.outline)) written.at = now;
  const bool is_stale = now > written.at + std::min(kLongestStale, env_.limits.scrub_interval / 2);
  if (is_stale) written = {now};
  TH_TRY(write_leaves(name, tree, written));

  std::uint64_t saved_rows = 0;
  std::uint64_t unsaved_rows = written.unlisted_rows;
  for (const Outline::Part& part : tree.outline->parts()) {
    const auto found = std::ranges::lower_bound(written.parts, std::pair(part.name, std::uint64_t{0}));
    const bool is_saved = found != written.parts.end() && found->first == part.name;
    if (part.is_block() && (is_saved || current(name, tree, part))) (is_saved ? saved_rows : unsaved_rows) += part.rows;
  }
  if (is_stale && written.leaves_bytes == 0) TH_TRY(env_.disk.remove(path_of(name, kLeaves)));
  if (is_stale || unsaved_rows > saved_rows / kUnsavedOneIn) TH_TRY(write_crown(name, tree, written));
  return written;
}

Shared SliceFiles::current(const Name& name, const Tree& tree, const Outline::Part& part) {
  const Shared kept =
      store_.find(SliceStore::Key::in_tree(tree.family->id(), name.first, part.name), SliceStore::Use::in_passing);
  return kept && kept->stamp == part.stamp ? kept : nullptr;
}

// Those that are of its present rows, from memory or else from the file as it was before this save.
std::vector<StoredSlice> SliceFiles::leaves_of(const Name& name, const Tree& tree, const Outline::Part& block) {
  const auto before = find(name);
  const auto record = before->records.find(block.name);
  std::vector<StoredSlice> stored;
  if (record != before->records.end()) stored = read_leaves(name, record->second, tree.family->form());
  const DeadList dead = stored.empty() ? nullptr : dead_of(stored[0], block);
  std::vector<StoredSlice> leaves;
  for (const rows::Run run : tree.outline->leaves(block)) {
    const Shared kept = store_.find(SliceStore::Key::in_tree(tree.family->id(), name.first, block.name, run),
                                    SliceStore::Use::in_passing);
    const auto old = std::ranges::find(stored, run, &StoredSlice::leaf);
    if (kept && is_unchanged(kept->stamp, kept->dead, block, run)) {
      leaves.push_back({block.name, block.stamp, {}, kept->slice, run});
    } else if (old != stored.end() && is_unchanged(old->stamp, dead, block, run)) {
      leaves.push_back({block.name, block.stamp, {}, std::move(old->slice), run});
    }
  }
  if (!leaves.empty() && block.dead) leaves[0].dead = *block.dead;
  return leaves;
}

// Of the blocks that `written` has no record of.
Result<> SliceFiles::write_leaves(const Name& name, const Tree& tree, Written& written) {
  Bytes bytes;
  for (const Outline::Part& block : tree.outline->parts()) {
    const std::uint32_t leaf_rows = tree.outline->leaf_rows(block);
    if (leaf_rows == 0 || written.records.contains(block.name)) continue;
    const Shared kept =
        store_.find(SliceStore::Key::in_tree(tree.family->id(), name.first, block.name), SliceStore::Use::in_passing);
    std::vector<StoredSlice> leaves = kept && kept->has_leaves ? leaves_of(name, tree, block) : decltype(leaves)();
    if (leaves.empty()) continue;
    const Bytes record = TH_TRY(record_of(leaves, tree.family->form()));
    std::uint64_t present = 0;
    for (const StoredSlice& one : leaves) present |= std::uint64_t{1} << (one.leaf.begin / leaf_rows);
    written.records[block.name] = {block.name,    block.stamp,     present, written.leaves_bytes + bytes.size(),
                                   record.size(), checksum(record)};
    written.unlisted_rows += block.rows;
    bytes += record;
  }
  if (bytes.empty()) return {};
  TH_TRY(rows::check_room_for_derived(env_, bytes.size()));
  const auto mode = written.leaves_bytes == 0 ? FileSystem::Mode::create : FileSystem::Mode::update;
  TH_TRY(TH_TRY(env_.disk.open(path_of(name, kLeaves), mode))->write(written.leaves_bytes, bytes));
  written.leaves_bytes += bytes.size();
  return {};
}

Result<> SliceFiles::write_crown(const Name& name, const Tree& tree, Written& written) {
  Crown crown;
  for (const Outline::Part& part : tree.outline->parts()) {
    if (const Shared kept = current(name, tree, part))
      crown.slices.push_back(
          {part.name, part.stamp, part.dead ? std::optional(*part.dead) : std::nullopt, kept->slice});
  }
  for (const auto& [block, record] : written.records) crown.records.push_back(record);
  const Bytes file = crown.slices.empty() ? Bytes() : TH_TRY(file_of(crown, name.second, tree.family->form()));
  written.note_crown(crown, file.size());
  if (file.empty()) return env_.disk.remove(path_of(name, kCrown));
  TH_TRY(rows::check_room_for_derived(env_, file.size()));
  return TH_TRY(env_.disk.open(path_of(name, kCrown), FileSystem::Mode::create))->write(0, file);
}

void SliceFiles::remove_others(PartitionId partition, const std::set<Name>& wanted) {
  std::unique_lock lock(mutex_);
  std::vector<Name> others;
  for (auto each = written_.lower_bound({partition, {}}); each != written_.end() && each->first.first == partition;
       ++each) {
    if (!wanted.contains(each->first)) others.push_back(each->first);
  }
  lock.unlock();
  for (const Name& name : others) note(name, nullptr);
  if (others.empty() && swept_.contains(partition)) return;

  std::set<std::string> paths;
  for (const Name& name : wanted) paths.insert({path_of(name, kCrown), path_of(name, kLeaves)});
  const std::string folder = replica::folder_of(group_of(partition));
  const auto sweep = [&]() -> Result<> {
    for (const std::string& file : TH_TRY(env_.disk.list(folder))) {
      const std::string path = fmt::format("{}/{}", folder, file);
      if (is_of_slices(file) && !paths.contains(path)) TH_TRY(env_.disk.remove(path));
    }
    return {};
  };
  sweep() ? void(swept_.insert(partition)) : void(swept_.erase(partition));
}

void SliceFiles::keep_track_of(std::span<const PartitionId> partitions) {
  const auto has_gone = [&](PartitionId partition) { return !std::ranges::binary_search(partitions, partition); };
  const std::scoped_lock lock(changing_, mutex_);
  std::erase_if(swept_, has_gone);
  std::erase_if(written_, [&](const auto& each) {
    if (has_gone(each.first.first)) size_bytes_ -= each.second->crown_bytes + each.second->leaves_bytes;
    return has_gone(each.first.first);
  });
}

Result<> SliceFiles::remove_all() {
  const std::lock_guard lock(changing_);
  const auto remove = [this]() -> Result<> {
    for (const std::string& group : TH_TRY(env_.disk.list("groups"))) {
      const std::string folder = "groups/" + group;
      std::vector<std::string> files = TH_TRY(env_.disk.list(folder));
      std::erase_if(files, std::not_fn(is_of_slices));
      for (const std::string& file : files) TH_TRY(env_.disk.remove(fmt::format("{}/{}", folder, file)));
      if (!files.empty()) TH_TRY(env_.disk.sync_folder(folder));
    }
    return {};
  };
  Result<> removed = remove();
  const std::lock_guard noting(mutex_);
  ++era_;
  swept_.clear();
  written_.clear();
  size_bytes_ = 0;
  return removed;
}

}  // namespace th::slices
