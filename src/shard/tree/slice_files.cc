#include "shard/tree/slice_files.h"

#include <set>

#include "base/check.h"
#include "base/metrics.h"
#include "replica/groups.h"
#include "rows/index/derived_room.h"
#include "shard/tree/slice_format.h"

namespace th::slices {
namespace {

constexpr std::string_view kSuffix = ".slices.derived";  // The replica spares names that end in kDerivedSuffix.
// A file is written again once it lacks this share of its rows. A host's year then takes half a second to complete.
constexpr std::uint64_t kUnsavedOneIn = 32;
// And after this long if it holds anything of rows that have gone, so that deleted keys leave the disk.
constexpr Duration kLongestStale = 10min;

std::string name_of(const Family& family) { return to_hex(family.digest()) + std::string(kSuffix); }
std::string path_of(PartitionId partition, const std::string& name) {
  return replica::folder_of(group_of(partition)) + "/" + name;
}

}  // namespace

SliceFiles::SliceFiles(Env& env, SliceStore& store)
    : env_(env),
      store_(store),
      reads_(env.metrics.counter("slice_files_read_total", "Sound files of slices that were read")) {}

void SliceFiles::load(const Family& family, PartitionId partition, const Outline& outline) {
  const Result<Bytes> file = read_file(env_.disk, path_of(partition, name_of(family)));
  std::vector<StoredSlice> slices =
      file ? slices_in(*file, family.digest(), family.form()) : std::vector<StoredSlice>();
  if (slices.empty()) return;
  TH_PROBE("slices.file_read");
  reads_.Increment();
  std::tuple<std::uint64_t, std::uint64_t, DeadList> last_part;
  absl::flat_hash_map<std::uint64_t, const Outline::Part*> parts;
  for (const Outline::Part& part : outline.parts()) parts[part.name] = &part;
  for (auto& [name, stamp, dead, slice, leaf] : slices) {
    const SliceStore::Key key = SliceStore::Key::in_tree(family.id(), partition, name, leaf);
    if (!parts.contains(name) || store_.find(key, SliceStore::Use::in_passing)) continue;
    const Outline::Part& part = *parts[name];
    DeadList list = stamp == part.stamp ? part.dead : nullptr;
    if (!list && dead && std::ranges::is_sorted(*dead) && (dead->empty() || dead->back() < part.rows))
      list = std::make_shared<std::vector<std::uint32_t>>(*std::move(dead));
    // A leaf follows its block, and is of the same dead rows.
    if (leaf.end == 0) last_part = {name, stamp, list};
    if (!list && std::get<0>(last_part) == name && std::get<1>(last_part) == stamp)
      list = std::get<DeadList>(last_part);
    store_.put(key, {std::move(slice), stamp, std::move(list)},
               static_cast<double>(leaf.end != 0 ? leaf.size() : part.rows), SliceStore::Use::lasting);
  }
}

void SliceFiles::save(PartitionId partition, std::span<const Tree> trees, std::uint64_t era) {
  const std::lock_guard lock(mutex_);
  if (era != era_) return;
  const auto [place, is_new] = folders_.try_emplace(partition);
  Folder& folder = place->second;
  const std::vector<std::string> none;
  for (const std::string& name :
       is_new ? env_.disk.list(replica::folder_of(group_of(partition))).value_or(none) : none) {
    if (name.ends_with(kSuffix)) folder.try_emplace(name);
  }
  if (folder.empty() && trees.empty()) return;
  if (env_.disk.free_bytes().value_or(0) < rows::least_free_for_derived(env_.limits)) trees = {};

  std::set<std::string> wanted;
  for (const Tree& tree : trees) wanted.insert(name_of(*tree.family));
  std::erase_if(folder, [&](const auto& each) {
    return !wanted.contains(each.first) && env_.disk.remove(path_of(partition, each.first));
  });
  for (const Tree& tree : trees) save(partition, tree, folder);
  count_bytes();
}

void SliceFiles::save(PartitionId partition, const Tree& tree, Folder& folder) {
  const std::string name = name_of(*tree.family);
  const Instant now = env_.loop.now();
  const bool exists = folder.contains(name);
  Written& written = folder[name];
  const auto note = [&](std::uint64_t size_bytes, std::span<const StoredSlice> slices) {
    written = {size_bytes, now};
    for (const StoredSlice& one : slices) {
      if (one.leaf.end == 0) written.parts.emplace_back(one.name, one.stamp);
    }
    std::ranges::sort(written.parts);
  };
  const auto remove = [&] {
    written = {};
    std::ignore = env_.disk.remove(path_of(partition, name));
  };
  if (exists && written.size_bytes == 0) {
    const Bytes file = read_file(env_.disk, path_of(partition, name)).value_or(Bytes());
    note(file.size(), slices_in(file, tree.family->digest(), tree.family->form()));
    // Nothing tells whether the keys in a damaged file still have rows.
    if (written.parts.empty()) remove();
  }

  const auto current = [&](const Outline::Part& part, rows::Run leaf = {}) {
    const Shared kept = store_.find(SliceStore::Key::in_tree(tree.family->id(), partition, part.name, leaf),
                                    SliceStore::Use::in_passing);
    return kept && kept->stamp == part.stamp ? kept : nullptr;
  };
  std::uint64_t saved_rows = 0;
  std::uint64_t unsaved_rows = 0;
  std::size_t fresh_parts = 0;
  for (const Outline::Part& part : tree.outline->parts()) {
    const auto found = std::ranges::lower_bound(written.parts, std::pair(part.name, std::uint64_t{0}));
    const bool is_saved = found != written.parts.end() && found->first == part.name;
    fresh_parts += is_saved && found->second == part.stamp ? 1 : 0;
    if (part.is_block() && (is_saved || current(part))) (is_saved ? saved_rows : unsaved_rows) += part.rows;
  }
  const bool is_stale =
      fresh_parts < written.parts.size() && now >= written.at + std::min(kLongestStale, env_.limits.scrub_interval / 2);
  if (unsaved_rows <= saved_rows / kUnsavedOneIn && !is_stale) return;

  std::vector<StoredSlice> slices;
  for (const Outline::Part& part : tree.outline->parts()) {
    const Shared kept = current(part);
    if (!kept) continue;
    slices.push_back({part.name, part.stamp, part.dead ? std::optional(*part.dead) : std::nullopt, kept->slice});
    const std::uint32_t leaf_rows = tree.outline->leaf_rows(part);
    for (std::uint32_t begin = 0; leaf_rows != 0 && begin < part.rows; begin += leaf_rows) {
      const rows::Run run = rows::Run{begin, static_cast<std::uint32_t>(part.rows)}.first(leaf_rows);
      if (const Shared leaf = current(part, run)) slices.push_back({part.name, part.stamp, {}, leaf->slice, run});
    }
  }
  const auto write = [&]() -> Result<> {
    const Bytes file = TH_TRY(file_of(slices, tree.family->digest(), tree.family->form()));
    TH_TRY(rows::check_room_for_derived(env_, file.size()));
    note(file.size(), slices);
    return TH_TRY(env_.disk.open(path_of(partition, name), FileSystem::Mode::create))->write(0, file);
  };
  if (!write()) remove();
}

void SliceFiles::keep_track_of(std::span<const PartitionId> partitions) {
  const std::lock_guard lock(mutex_);
  std::erase_if(folders_, [&](const auto& each) { return !std::ranges::binary_search(partitions, each.first); });
  count_bytes();
}

Result<> SliceFiles::remove_all() {
  const std::lock_guard lock(mutex_);
  ++era_;
  folders_.clear();
  count_bytes();
  for (const std::string& group : TH_TRY(env_.disk.list("groups"))) {
    const std::string folder = "groups/" + group;
    std::vector<std::string> names = TH_TRY(env_.disk.list(folder));
    std::erase_if(names, [](const std::string& name) { return !name.ends_with(kSuffix); });
    for (const std::string& name : names) TH_TRY(env_.disk.remove(fmt::format("{}/{}", folder, name)));
    if (!names.empty()) TH_TRY(env_.disk.sync_folder(folder));
  }
  return {};
}

void SliceFiles::count_bytes() {
  std::uint64_t total = 0;
  for (const auto& [partition, folder] : folders_) {
    for (const auto& [name, written] : folder) total += written.size_bytes;
  }
  size_bytes_ = total;
}

}  // namespace th::slices
