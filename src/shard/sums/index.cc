#include "shard/sums/index.h"

#include "base/codec.h"

namespace th::sums {
namespace {

struct StoredSeries {
  std::uint64_t family = 0;
  std::uint64_t file = 0;
  SeriesPlace place;
};

struct StoredNode {
  Index::Level level = Index::Level::block;
  std::uint64_t name = 0;
  std::vector<std::uint64_t> members;
  std::vector<StoredSeries> series;
};

struct StoredIndex {
  std::vector<std::pair<std::uint64_t, std::uint64_t>> files;  // Numbers and sizes.
  std::vector<StoredNode> nodes;
  std::vector<std::uint64_t> complete;
  std::vector<std::uint64_t> large;
};

bool is_plausible(const SeriesPlace& place, const StoredNode& node) {
  const auto is_width = [](std::uint8_t width) { return std::has_single_bit(width) && width <= sizeof(abi::Wide); };
  return is_width(place.sum_width) && is_width(place.peak_width) && place.step_shift < 32 && place.members > 0 &&
         (node.level == Index::Level::stretch || !place.is_large) &&
         (node.level == Index::Level::block ||
          place.members == ((node.members.size() - 1) >> (place.is_large ? place.step_shift : 0)) + 1);
}

}  // namespace

const Node* Index::find(Level level, std::uint64_t name) const {
  const auto found = at(level).find(name);
  return found != at(level).end() ? found->second.get() : nullptr;
}

const Node* Index::rival(Level level, std::span<const std::uint64_t> members) const {
  if (level == Level::block) return nullptr;
  const absl::btree_set<std::uint64_t> names(members.begin(), members.end());
  for (const auto& [name, node] : at(level)) {
    const auto is_shared = [&](std::uint64_t member) { return names.contains(member); };
    if (level == Level::crown || std::ranges::any_of(node->members, is_shared)) return node.get();
  }
  return nullptr;
}

void Index::put(Level level, Node node) {
  while (const Node* const replaced = rival(level, node.members)) at(level).erase(std::uint64_t{replaced->name});
  std::ranges::sort(node.series, {}, &Series::family);
  const std::uint64_t name = node.name;
  at(level)[name] = std::make_shared<const Node>(std::move(node));
}

absl::btree_map<std::uint64_t, const SumsFile*> Index::files() const {
  absl::btree_map<std::uint64_t, const SumsFile*> files;
  const SumsFile* last = nullptr;
  for (const Nodes& nodes : levels) {
    for (const auto& [name, node] : nodes) {
      for (const Series& series : node->series) {
        if (series.file && std::exchange(last, series.file.get()) != series.file.get() && last->is_on_disk())
          files.emplace(last->number(), last);
      }
    }
  }
  return files;
}

Bytes Index::encode() const {
  StoredIndex stored{.complete = {complete.begin(), complete.end()}, .large = {large.begin(), large.end()}};
  for (const auto& [number, file] : files()) stored.files.emplace_back(number, file->size_bytes());
  for (const Level level : {Level::block, Level::stretch, Level::crown}) {
    for (const auto& [name, node] : at(level)) {
      StoredNode own{level, name, node->members};
      for (const Series& series : node->series) {
        if (series.is_usable() && series.file->is_on_disk())
          own.series.push_back({series.family, series.file->number(), series.place});
      }
      if (!own.series.empty()) stored.nodes.push_back(std::move(own));
    }
  }
  return th::encode(stored);
}

Result<Index> Index::decode(std::string_view bytes, FileOf file_of) {
  StoredIndex stored = TH_TRY(th::decode<StoredIndex>(bytes));
  absl::btree_map<std::uint64_t, std::shared_ptr<const SumsFile>> files;
  for (const auto& [number, size_bytes] : stored.files) files[number] = file_of(number, size_bytes);
  Index index{.complete = {stored.complete.begin(), stored.complete.end()},
              .large = {stored.large.begin(), stored.large.end()}};
  for (const StoredNode& own : stored.nodes) {
    const auto fits = [&](const StoredSeries& series) { return is_plausible(series.place, own); };
    if (own.level > Level::crown || !std::ranges::all_of(own.series, fits))
      return fail(Code::corrupt, "undecodable", "an index of stored sums is damaged");
    Node node{own.name, own.members};
    for (const StoredSeries& series : own.series) {
      if (const auto& file = files[series.file]) node.series.push_back({series.family, file, series.place});
    }
    index.put(own.level, std::move(node));
  }
  return index;
}

}  // namespace th::sums
