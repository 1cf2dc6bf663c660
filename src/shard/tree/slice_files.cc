#include "shard/tree/slice_files.h"

#include <set>

#include "base/check.h"
#include "base/codec.h"
#include "base/metrics.h"
#include "replica/groups.h"
#include "rows/index/derived_room.h"

namespace th::slices {
namespace {

constexpr std::uint32_t kFormat = 1;
constexpr std::string_view kSuffix = ".slices.derived";  // The replica spares names that end in kDerivedSuffix.
// A file is written again once it lacks this share of its rows. A host's year then takes half a second to complete.
constexpr std::uint64_t kUnsavedOneIn = 32;
// And after this long if it holds anything of rows that have gone, so that deleted keys leave the disk.
constexpr Duration kLongestStale = 10min;

struct StoredSlice {
  std::uint64_t name = 0;
  std::uint64_t stamp = 0;
  std::optional<std::vector<std::uint32_t>> dead;
  Slice slice;
  rows::Run leaf;  // Empty for a whole part.
};

struct Content {
  Digest family{};
  std::vector<StoredSlice> slices;
};

struct Envelope {
  std::uint32_t format = kFormat;
  std::uint64_t sum = 0;
  std::string_view content;
};

std::string name_of(const Family& family) { return to_hex(family.digest()) + std::string(kSuffix); }
std::string path_of(PartitionId partition, const std::string& name) {
  return replica::folder_of(group_of(partition)) + "/" + name;
}

// None if it is damaged, or of another format or family.
std::vector<StoredSlice> slices_in(std::string_view file, const Family& family) {
  const Envelope envelope = decode<Envelope>(file).value_or(Envelope());
  const bool intact = envelope.format == kFormat && checksum(envelope.content) == envelope.sum;
  Content content = intact ? decode<Content>(envelope.content).value_or(Content()) : Content();
  std::vector<abi::TallyView> views;
  const auto is_sound = [&](const StoredSlice& one) { return read_slice(one.slice, family.form(), views).has_value(); };
  if (intact && content.family == family.digest() && std::ranges::all_of(content.slices, is_sound))
    return std::move(content.slices);
  TH_PROBE("slices.file_refused");
  return {};
}

// A top may list keys that have no row in it. Those that have none in any of the slices may have been deleted.
Result<> drop_keys_without_rows(std::span<StoredSlice> slices, const Form& form) {
  std::vector<abi::TallyView> views;
  std::vector<KeySet> unseen;
  for (const abi::TallyLayout& layout : form.tallies) unseen.emplace_back(layout.key_kind);
  std::vector<std::vector<bool>> has_rows(unseen.size());
  const auto each_top = [&](auto visit) -> Result<> {
    for (const StoredSlice& one : slices) {
      TH_TRY(read_slice(one.slice, form, views));
      for (std::size_t at = 0; at < views.size(); ++at) {
        if (form.listed[at] != 0) visit(at, Listing(views[at], one.slice.floor(at)));
      }
    }
    return {};
  };
  TH_TRY(each_top([&](std::size_t at, const Listing& listing) {
    for (std::size_t row = 0; row < views[at].size(); ++row) {
      if (listing.count(row) > 0) continue;
      unseen[at].kind() == abi::KeyKind::integer ? unseen[at].insert(views[at].keys.narrow(row))
                                                 : unseen[at].insert(views[at].bytes_key(row));
    }
    has_rows[at].resize(unseen[at].size());
  }));
  TH_TRY(each_top([&](std::size_t at, const Listing& listing) {
    const auto [rows, keys] = unseen[at].find(views[at]);
    for (std::size_t i = 0; i < rows.size(); ++i) {
      if (listing.count(rows[i]) > 0) has_rows[at][keys[i]] = true;
    }
  }));
  if (std::ranges::all_of(has_rows, [](const auto& all) { return std::ranges::count(all, false) == 0; })) return {};

  for (auto& [name, stamp, dead, slice, leaf] : slices) {
    TH_TRY(read_slice(slice, form, views));
    slice.tallies = rewrite(views, [&](const abi::TallyView& tally) {
      const auto at = static_cast<std::size_t>(&tally - views.data());
      const auto [rows, keys] = unseen[at].find(tally);
      TallyRows kept = all_rows(tally);
      for (std::size_t i = 0; slice.floor(at) != 0 && i < rows.size(); ++i) {
        const Int128 upper = Listing(tally, slice.floor(at)).upper(rows[i]);
        if (has_rows[at][keys[i]] || upper > INT64_MAX) continue;
        slice.floors[at] = static_cast<std::int64_t>(std::max<Int128>(slice.floors[at], upper));
        std::erase(kept, rows[i]);
      }
      return kept;
    });
  }
  return {};
}

}  // namespace

SliceFiles::SliceFiles(Env& env, SliceStore& store)
    : env_(env),
      store_(store),
      reads_(env.metrics.counter("slice_files_read_total", "Sound files of slices that were read")) {}

void SliceFiles::load(const Family& family, PartitionId partition, const Outline& outline) {
  const Result<Bytes> file = read_file(env_.disk, path_of(partition, name_of(family)));
  std::vector<StoredSlice> slices = file ? slices_in(*file, family) : std::vector<StoredSlice>();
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
  if (exists && written.size_bytes == 0) {
    const Bytes file = read_file(env_.disk, path_of(partition, name)).value_or(Bytes());
    note(file.size(), file.empty() ? std::vector<StoredSlice>() : slices_in(file, *tree.family));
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

  Content content{tree.family->digest()};
  for (const Outline::Part& part : tree.outline->parts()) {
    const Shared kept = current(part);
    if (!kept) continue;
    content.slices.push_back(
        {part.name, part.stamp, part.dead ? std::optional(*part.dead) : std::nullopt, kept->slice});
    const std::uint32_t leaf_rows = tree.outline->leaf_rows(part);
    for (std::uint32_t begin = 0; leaf_rows != 0 && begin < part.rows; begin += leaf_rows) {
      const rows::Run run = rows::Run{begin, static_cast<std::uint32_t>(part.rows)}.first(leaf_rows);
      if (const Shared leaf = current(part, run))
        content.slices.push_back({part.name, part.stamp, {}, leaf->slice, run});
    }
  }
  const auto write = [&]() -> Result<> {
    TH_TRY(drop_keys_without_rows(content.slices, tree.family->form()));
    const Bytes inside = encode(content);
    const Bytes file = encode(Envelope{kFormat, checksum(inside), inside});
    TH_TRY(rows::check_room_for_derived(env_, file.size()));
    note(file.size(), content.slices);
    return TH_TRY(env_.disk.open(path_of(partition, name), FileSystem::Mode::create))->write(0, file);
  };
  if (write()) return;
  written = {};
  std::ignore = env_.disk.remove(path_of(partition, name));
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
