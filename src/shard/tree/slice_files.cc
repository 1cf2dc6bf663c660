#include "shard/tree/slice_files.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "base/check.h"
#include "base/metrics.h"
#include "replica/groups.h"
#include "rows/index/derived_room.h"

namespace th::slices {
namespace {

// The replica spares names that end in kDerivedSuffix.
constexpr std::string_view kCrown = ".slices.derived";
constexpr std::string_view kRecords = ".records.derived";
// A crown is written again once it lacks this share of its rows. A host's year then takes 0.2 s to complete.
constexpr std::uint64_t kUnsavedOneIn = 32;
// Both files are after this long if they hold anything of rows that have gone, so that deleted keys leave the disk.
constexpr Duration kLongestStale = 10min;
// Beside as much as the table takes, so that a small one has room for its families.
constexpr std::uint64_t kLeastRoomBytes = 16_MiB;
constexpr Duration kStep = 10ms;
// Fewer are not worth a write to the disk of their own.
constexpr std::uint64_t kLeastFreedBytes = 64_KiB;
constexpr Duration kUsualFlush = 1s;

bool is_of_slices(std::string_view file) { return file.ends_with(kCrown) || file.ends_with(kRecords); }
std::string path_of(const std::pair<PartitionId, Digest>& name, std::string_view suffix) {
  return fmt::format("{}/{}{}", replica::folder_of(group_of(name.first)), to_hex(name.second), suffix);
}

void forget_pages(Env& env, const std::string& path) {
  if (const auto file = env.disk.open(path, FileSystem::Mode::read)) (*file)->forget_pages();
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
  is_sound = size_bytes == 0 || !crown.slices.empty() || !crown.records.empty();
  unlisted_rows = 0;
  parts.clear();
  for (const StoredSlice& one : crown.slices) parts.emplace_back(one.name, one.stamp);
  std::ranges::sort(parts);
}

// Nothing tells what a damaged crown holds, or what lies between the records.
bool SliceFiles::Written::has_only(const Outline& outline) const {
  absl::flat_hash_set<std::pair<std::uint64_t, std::uint64_t>> now(outline.parts().size());
  for (const Outline::Part& part : outline.parts()) now.emplace(part.name, part.stamp);
  std::uint64_t fresh_bytes = 0;
  for (const auto& [name, record] : records)
    fresh_bytes += now.contains(std::pair(name, record.stamp)) ? record.size_bytes : 0;
  return is_checked && fresh_bytes == records_bytes && is_sound &&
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
  const auto size_of = [](const auto& some) { return some ? some->crown_bytes + some->records_bytes : 0; };
  const std::lock_guard lock(mutex_);
  size_bytes_ += size_of(written) - size_of(written_[name]);
  written ? void(written_[name] = std::move(written)) : void(written_.erase(name));
}

std::pair<Crown, SliceFiles::Written> SliceFiles::read_crown(const Name& name, const Form& form) {
  const Bytes file = read_file(env_.disk, path_of(name, kCrown)).value_or(Bytes());
  if (file.size() >= kLeastFreedBytes) forget_pages(env_, path_of(name, kCrown));
  Crown crown = crown_in(file, name.second, form);
  // Without a sound crown, whatever is there is stale already.
  Written written{crown.slices.empty() && crown.records.empty() ? Instant::min() : env_.loop.now()};
  written.note_crown(crown, file.size());
  if (const auto leaves = env_.disk.open(path_of(name, kRecords), FileSystem::Mode::read))
    written.records_bytes = (*leaves)->size().value_or(1);
  written.is_checked = written.records_bytes == 0;
  if (file.empty() && written.records_bytes == 0) written.at = env_.loop.now();
  for (const Record& record : crown.records) {
    if (record.offset <= written.records_bytes && record.size_bytes <= written.records_bytes - record.offset)
      written.records[record.name] = record;
  }
  return {std::move(crown), std::move(written)};
}

void SliceFiles::load(const Family& family, PartitionId partition, const Outline& outline) {
  const Name name(partition, family.digest());
  const std::uint64_t era = era_;
  // A large partition's crown takes 20 ms to read, and what an order lacks is mostly of newer blocks.
  const auto known = find(name);
  const auto needs_it = [&](const Outline::Part& part) {
    return !known->records.contains(part.name) &&
           std::ranges::binary_search(known->parts | std::views::keys, part.name) &&
           !store_.find(SliceStore::Key::in_tree(family.id(), partition, part.name), SliceStore::Use::in_passing);
  };
  if (known && std::ranges::none_of(outline.parts(), needs_it)) return;
  auto [crown, written] = read_crown(name, family.form());
  if (crown.slices.empty() && crown.records.empty()) return;
  TH_PROBE("slices.file_read");
  reads_.Increment();
  absl::flat_hash_map<std::uint64_t, const Outline::Part*> parts;
  for (const Outline::Part& part : outline.parts()) parts[part.name] = &part;
  for (StoredSlice& one : crown.slices) {
    const SliceStore::Key key = SliceStore::Key::in_tree(family.id(), partition, one.name);
    if (!parts.contains(one.name) || store_.find(key, SliceStore::Use::in_passing)) continue;
    const Outline::Part& part = *parts[one.name];
    Kept kept{std::move(one.slice), one.stamp, dead_of(one, part)};
    const auto record = written.records.find(one.name);
    const bool has_record = record != written.records.end();
    kept.has_leaves = has_record && record->second.leaves != 0;
    store_.put(key, std::move(kept), static_cast<double>(part.rows),
               has_record && part.stamp == 0 ? SliceStore::Use::in_passing : SliceStore::Use::lasting);
  }
  // Whoever changes the files notes them first, and afterwards.
  const std::lock_guard lock(mutex_);
  if (era != era_ || written_.contains(name)) return;
  size_bytes_ += written.crown_bytes + written.records_bytes;
  written_[name] = std::make_shared<const Written>(std::move(written));
}

std::vector<StoredSlice> SliceFiles::read_record(const Name& name, const Record& record, const Form& form) {
  return slices_in(read_record(name, record), form);
}

// Empty if it is damaged.
Bytes SliceFiles::read_record(const Name& name, const Record& record) {
  Bytes bytes(record.size_bytes, 0);
  const auto file = env_.disk.open(path_of(name, kRecords), FileSystem::Mode::read);
  if (file && (*file)->read(record.offset, bytes) && checksum(bytes) == record.sum) return bytes;
  TH_PROBE("slices.record_refused");
  return {};
}

SliceFiles::Stored SliceFiles::stored(const Family& family, PartitionId partition, const Outline::Part& block) const {
  const auto written = find({partition, family.digest()});
  if (!written || written->records.empty()) return Stored::no_block;
  const auto record = written->records.find(block.name);
  if (record == written->records.end()) return Stored::not_this;
  return record->second.leaves != 0 ? Stored::with_leaves : Stored::without_leaves;
}

bool SliceFiles::has_lost_a_leaf(const Family& family, PartitionId partition, const Outline& outline,
                                 const Outline::Part& block) {
  const auto written = find({partition, family.digest()});
  return written && written->records.contains(block.name) &&
         count_unsaved(family, partition, outline, block, written->records.at(block.name)).lost > 0;
}

SliceFiles::Unsaved SliceFiles::count_unsaved(const Family& family, PartitionId partition, const Outline& outline,
                                              const Outline::Part& block, const Record& record) {
  Unsaved unsaved;
  for (std::uint64_t saved = record.leaves; const rows::Run leaf : outline.leaves(block)) {
    if (std::exchange(saved, saved / 2) % 2 != 0) continue;
    const SliceStore::Key key = SliceStore::Key::in_tree(family.id(), partition, block.name, leaf);
    ++(store_.find(key, SliceStore::Use::in_passing) ? unsaved.in_memory : unsaved.lost);
  }
  return unsaved;
}

bool SliceFiles::load(const Family& family, PartitionId partition, const Outline::Part& block,
                      std::optional<std::uint32_t> leaf) {
  const Name name(partition, family.digest());
  const auto written = find(name);
  if (!written) return false;
  const auto record = written->records.find(block.name);
  if (record == written->records.end() || (leaf && (record->second.leaves >> *leaf & 1) == 0)) return false;
  std::vector<StoredSlice> slices = read_record(name, record->second, family.form());
  if (slices.empty()) return false;
  TH_PROBE("slices.record_read");
  const DeadList dead = dead_of(slices[0], block);
  for (StoredSlice& one : std::span(slices).first(leaf ? slices.size() : 1)) {
    const SliceStore::Key key = SliceStore::Key::in_tree(family.id(), partition, block.name, one.leaf);
    if (store_.find(key, SliceStore::Use::in_passing)) continue;
    Kept kept{std::move(one.slice), one.stamp, dead};
    kept.has_leaves = record->second.leaves != 0;
    store_.put(key, std::move(kept), static_cast<double>(one.leaf.size() != 0 ? one.leaf.size() : block.rows),
               one.leaf.size() != 0 ? SliceStore::Use::lasting : SliceStore::Use::in_passing);
  }
  return true;
}

void SliceFiles::will_load(const Family& family, PartitionId partition, const Outline::Part& block) {
  const Name name(partition, family.digest());
  const auto written = find(name);
  if (!written || !written->records.contains(block.name)) return;
  const Record& record = written->records.at(block.name);
  if (const auto file = env_.disk.open(path_of(name, kRecords), FileSystem::Mode::read))
    (*file)->will_read(record.offset, record.size_bytes);
}

void SliceFiles::save_some(Saving& saving) {
  const std::lock_guard lock(changing_);
  if (saving.era != era_) return void(saving.has_ended = true);
  free_written_pages();
  std::deque<Tree>& trees = saving.trees;
  if (!trees.empty() && env_.disk.free_bytes().value_or(0) < rows::least_free_for_derived(env_.limits)) trees.clear();
  for (const Instant end = env_.loop.now() + kStep; !trees.empty(); trees.pop_front()) {
    if (env_.loop.now() > end) return;
    const Tree& tree = trees.front();
    std::uint64_t& taken = saving.taken_bytes[tree.family->input().table];
    if (taken > tree.table_bytes + kLeastRoomBytes) continue;
    const Name name(saving.partition, tree.family->digest());
    Result<Written> written = save(name, tree, saving);
    if (!written) {
      note(name, nullptr);
      swept_.erase(saving.partition);
      continue;
    }
    saving.wanted.insert(name.second);
    saving.due = std::min(saving.due, stale_from(*written));
    if (saving.unloads) {
      for (const Outline::Part& part : tree.outline->parts())
        store_.drop(SliceStore::Key::in_tree(tree.family->id(), saving.partition, part.name));
      tree.family->note_unloaded(saving.partition);
    }
    taken += written->crown_bytes + written->records_bytes;
    note(name, std::make_shared<const Written>(*std::move(written)));
  }
  if (!saving.only) remove_others(saving.partition, saving.wanted);
  saving.has_ended = true;
}

Result<SliceFiles::Written> SliceFiles::save(const Name& name, const Tree& tree, const Saving& saving) {
  if (!find(name)) note(name, std::make_shared<const Written>(read_crown(name, tree.family->form()).second));
  Written written = *find(name);
  if (saving.only) {
    TH_TRY(write_records(name, tree, saving, written));
    return written;
  }
  const Instant now = env_.loop.now();
  if (written.has_only(*tree.outline)) written.at = now;
  const bool is_stale = now > stale_from(written);
  if (is_stale) drop_from_first_stale(name, tree, written);
  TH_TRY(write_records(name, tree, saving, written));
  if (is_stale && written.records_bytes == 0) TH_TRY(env_.disk.remove(path_of(name, kRecords)));
  if (is_stale && written.records_bytes != 0)
    TH_TRY(TH_TRY(env_.disk.open(path_of(name, kRecords), FileSystem::Mode::update))->truncate(written.records_bytes));

  std::uint64_t saved_rows = 0;
  std::uint64_t unsaved_rows = written.unlisted_rows;
  for (const Outline::Part& part : tree.outline->parts()) {
    const auto found = std::ranges::lower_bound(written.parts, std::pair(part.name, std::uint64_t{0}));
    const bool is_saved =
        (found != written.parts.end() && found->first == part.name) || written.records.contains(part.name);
    if (part.is_block() && (is_saved || current(name, tree, part))) (is_saved ? saved_rows : unsaved_rows) += part.rows;
  }
  if (is_stale || unsaved_rows > saved_rows / kUnsavedOneIn) TH_TRY(write_crown(name, tree, written));
  return written;
}

Instant SliceFiles::stale_from(const Written& written) const {
  return written.at + std::min(kLongestStale, env_.limits.scrub_interval / 2);
}

// Records are written again in the order of their blocks, so those of old rows that never change gather at the front.
void SliceFiles::drop_from_first_stale(const Name& name, const Tree& tree, Written& written) {
  std::map<std::uint64_t, const Record*> fresh;  // By offset.
  for (const Outline::Part& block : tree.outline->parts()) {
    const auto record = written.records.find(block.name);
    if (record != written.records.end() && record->second.stamp == block.stamp)
      fresh[record->second.offset] = &record->second;
  }
  Written front{env_.loop.now()};
  front.is_checked = true;
  for (const auto& [offset, record] : fresh) {
    if (offset != front.records_bytes || (!written.is_checked && read_record(name, *record).empty())) break;
    front.records[record->name] = *record;
    front.records_bytes += record->size_bytes;
  }
  if (const auto file = env_.disk.open(path_of(name, kRecords), FileSystem::Mode::read))
    (*file)->will_read(front.records_bytes, written.records_bytes - front.records_bytes);
  written = std::move(front);
}

Shared SliceFiles::current(const Name& name, const Tree& tree, const Outline::Part& part) {
  const Shared kept =
      store_.find(SliceStore::Key::in_tree(tree.family->id(), name.first, part.name), SliceStore::Use::in_passing);
  return kept && kept->stamp == part.stamp ? kept : nullptr;
}

// Those that are of its present rows, from memory or else from the file as it was before this save. None without the
// block's own.
std::vector<StoredSlice> SliceFiles::slices_of(const Name& name, const Tree& tree, const Outline::Part& block) {
  const auto before = find(name);
  const auto record = before->records.find(block.name);
  std::vector<StoredSlice> stored;
  if (record != before->records.end()) stored = read_record(name, record->second, tree.family->form());
  const DeadList dead = stored.empty() ? nullptr : dead_of(stored[0], block);
  std::vector<StoredSlice> slices;
  const auto add = [&](rows::Run leaf) {
    const rows::Run run = leaf.size() != 0 ? leaf : rows::Run{0, static_cast<std::uint32_t>(block.rows)};
    const Shared kept = store_.find(SliceStore::Key::in_tree(tree.family->id(), name.first, block.name, leaf),
                                    SliceStore::Use::in_passing);
    const auto old = std::ranges::find(stored, leaf, &StoredSlice::leaf);
    if (kept && is_unchanged(kept->stamp, kept->dead, block, run)) {
      slices.push_back({block.name, block.stamp, {}, kept->slice, leaf});
    } else if (old != stored.end() && is_unchanged(old->stamp, dead, block, run)) {
      slices.push_back({block.name, block.stamp, {}, std::move(old->slice), leaf});
    }
  };
  add({});
  if (slices.empty()) return {};
  if (block.dead) slices[0].dead = *block.dead;
  std::ranges::for_each(tree.outline->leaves(block), add);
  return slices;
}

// Of the blocks that `written` has none of, or none with the leaves that they have gained since. All the slices of a
// coarse family fit the memory, and so go into its crown.
Result<> SliceFiles::write_records(const Name& name, const Tree& tree, const Saving& saving, Written& written) {
  if (tree.family->grain().rows() > 0) return {};
  Bytes bytes;
  std::vector<SliceStore::Key> saved;
  const auto before = find(name);
  const auto append = [&](const Outline::Part& block, std::uint64_t leaves, std::string_view record) {
    if (record.empty()) return false;
    written.records[block.name] = {block.name,    block.stamp,     leaves, written.records_bytes + bytes.size(),
                                   record.size(), checksum(record)};
    written.unlisted_rows += block.rows;
    bytes += record;
    return true;
  };
  const auto move_unchanged = [&](const Outline::Part& block) {
    const auto old = before->records.find(block.name);
    return old != before->records.end() && old->second.stamp == block.stamp &&
           append(block, old->second.leaves, read_record(name, old->second));
  };
  for (const Outline::Part& block : tree.outline->parts()) {
    if (saving.only && !saving.only->contains(block.name)) continue;
    const std::uint32_t leaf_rows = tree.outline->leaf_rows(block);
    const auto old = written.records.find(block.name);
    if (leaf_rows == 0) continue;
    if (old != written.records.end()) {
      if (count_unsaved(*tree.family, name.first, *tree.outline, block, old->second).in_memory == 0) continue;
      const Shared kept = current(name, tree, block);
      if (!kept || !kept->has_leaves) continue;
    } else if (move_unchanged(block)) {
      continue;
    }
    std::vector<StoredSlice> slices = slices_of(name, tree, block);
    if (std::ssize(slices) < (old != written.records.end() ? 2 + std::popcount(old->second.leaves) : 1)) continue;
    const Bytes record = TH_TRY(record_of(slices, tree.family->form()));
    std::uint64_t leaves = 0;
    for (const StoredSlice& one : std::span(slices).subspan(1))
      leaves |= std::uint64_t{1} << (one.leaf.begin / leaf_rows);
    append(block, leaves, record);
    for (const StoredSlice& one : std::span(slices).subspan(saving.frees_memory && block.stamp == 0 ? 0 : 1))
      saved.push_back(SliceStore::Key::in_tree(tree.family->id(), name.first, block.name, one.leaf));
  }
  if (bytes.empty()) return {};
  TH_TRY(write(path_of(name, kRecords), written.records_bytes, bytes, saving.frees_memory));
  written.records_bytes += bytes.size();
  if (saving.only) store_.drop_on_trial(saved);
  return {};
}

// It also has the blocks from the oldest that has lost a row. After a restart their groups are soon added up again, and
// to read their records one by one would take seconds.
Result<> SliceFiles::write_crown(const Name& name, const Tree& tree, Written& written) {
  Crown crown;
  bool is_corrected = false;
  for (const Outline::Part& part : tree.outline->parts()) {
    is_corrected = is_corrected || part.stamp != 0;
    const Shared kept = is_corrected || !written.records.contains(part.name) ? current(name, tree, part) : nullptr;
    if (kept)
      crown.slices.push_back(
          {part.name, part.stamp, part.dead ? std::optional(*part.dead) : std::nullopt, kept->slice});
  }
  for (const auto& [block, record] : written.records) crown.records.push_back(record);
  std::ranges::sort(crown.records, {}, &Record::offset);
  const bool is_empty = crown.slices.empty() && crown.records.empty();
  const Bytes file = is_empty ? Bytes() : TH_TRY(file_of(crown, name.second, tree.family->form()));
  written.note_crown(crown, file.size());
  if (is_empty) return env_.disk.remove(path_of(name, kCrown));
  return write(path_of(name, kCrown), 0, file, /*frees_pages=*/true);
}

Result<> SliceFiles::write(const std::string& path, std::uint64_t offset, std::string_view bytes, bool frees_pages) {
  TH_TRY(rows::check_room_for_derived(env_, bytes.size()));
  const auto file = TH_TRY(env_.disk.open(path, offset == 0 ? FileSystem::Mode::create : FileSystem::Mode::update));
  TH_TRY(file->write(offset, bytes));
  if (!frees_pages || bytes.size() < kLeastFreedBytes) return {};
  file->forget_pages();
  flushing_.emplace_back(env_.loop.now(), path);
  return {};
}

void SliceFiles::free_written_pages() {
  for (; !flushing_.empty() && flushing_.front().first + kUsualFlush < env_.loop.now(); flushing_.pop_front()) {
    forget_pages(env_, flushing_.front().second);
  }
}

void SliceFiles::remove_others(PartitionId partition, const std::set<Digest>& wanted) {
  std::unique_lock lock(mutex_);
  std::vector<Name> others;
  for (auto each = written_.lower_bound({partition, {}}); each != written_.end() && each->first.first == partition;
       ++each) {
    if (!wanted.contains(each->first.second)) others.push_back(each->first);
  }
  lock.unlock();
  for (const Name& name : others) note(name, nullptr);
  if (others.empty() && swept_.contains(partition)) return;

  std::set<std::string> paths;
  for (const Digest& digest : wanted)
    paths.insert({path_of({partition, digest}, kCrown), path_of({partition, digest}, kRecords)});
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
    if (has_gone(each.first.first)) size_bytes_ -= each.second->crown_bytes + each.second->records_bytes;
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
