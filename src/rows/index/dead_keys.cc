#include "rows/index/dead_keys.h"

#include <absl/container/flat_hash_map.h>

#include "base/check.h"
#include "base/contains.h"
#include "base/secret_hash.h"

namespace th::rows {
namespace {

// After a start each block costs a read of its whole key column, about 300 KiB, so the calls share them.
constexpr std::uint32_t kMostBlocksAtOnce = 2;

std::uint32_t count_gone(const Segment& segment, const KeyedPart& part) {
  return count_dead(segment.dead) + (part.rows.size() - segment.rows);
}

}  // namespace

std::shared_ptr<const DeadKeys> DeadKeys::Latest::of(const std::shared_ptr<const Layout>& layout,
                                                     std::span<const KeyedPart> parts,
                                                     std::uint32_t key_position) const {
  std::uint64_t segments_hash = secret_seed();
  for (const KeyedPart& part : parts) segments_hash = mix_key(segments_hash, part.segment);
  std::unique_lock lock(mutex_);
  std::shared_ptr<const DeadKeys> keys = keys_;
  const bool finished = keys && keys->blocks_asked_ <= kMostBlocksAtOnce;
  const bool same_layout = !layout_.owner_before(layout) && !layout.owner_before(layout_);
  if (finished && same_layout && segments_hash == segments_hash_) return keys;
  lock.unlock();

  DeadKeys next;
  for (const KeyedPart& part : parts) {
    const Segment& segment = layout->segments[part.segment];
    if (count_gone(segment, part) > 0) next.parts_.push_back({part.rows, segment.block->summary().sum, segment.dead});
  }
  if (!finished || next.parts_ != keys->parts_) {
    if (!keys) keys = std::make_shared<const DeadKeys>();
    next.fill(*layout, parts, key_position, *keys);
    keys = std::make_shared<const DeadKeys>(std::move(next));
  }
  lock.lock();
  layout_ = layout;
  segments_hash_ = segments_hash;
  return keys_ = std::move(keys);
}

void DeadKeys::fill(const Layout& layout, std::span<const KeyedPart> parts, std::uint32_t key_position,
                    const DeadKeys& earlier) {
  std::vector<Run> unchanged;
  for (const Part& own : parts_) {
    if (contains(earlier.parts_, own) && std::ranges::count(earlier.unlisted_, own.rows, &Unlisted::rows) == 0) {
      unchanged.push_back(own.rows);
      continue;
    }
    const KeyedPart& part = *std::ranges::find(parts, own.rows, &KeyedPart::rows);
    const Segment& segment = layout.segments[part.segment];
    if (list(segment, part, key_position, layout.shape->type(key_position), earlier)) continue;
    const std::uint64_t block =
        mix_key(mix_key(secret_seed(), own.rows.begin), static_cast<std::int64_t>(own.block_sum));
    unlisted_.push_back(
        {own.rows, count_gone(segment, part), mix_key(block, own.dead ? secret_token(own.dead->bytes()) : 0)});
  }
  std::ranges::sort(rows_);
  const std::ptrdiff_t fresh = std::ssize(rows_);
  std::ranges::copy_if(earlier.rows_, std::back_inserter(rows_), [&](const Row& dead) {
    const auto after = std::ranges::upper_bound(unchanged, dead.row, {}, &Run::end);
    return after != unchanged.end() && after->begin <= dead.row;
  });
  std::ranges::inplace_merge(rows_, rows_.begin() + fresh);
  hashes_.reserve(rows_.size() + 1);
  hashes_.push_back(0);
  for (const Row& dead : rows_) hashes_.push_back(hashes_.back() + mix_key(secret_seed(), dead.row));
}

// Adds all the part's dead rows, or returns false. The key of a row never changes, so only new ones are read.
bool DeadKeys::list(const Segment& segment, const KeyedPart& part, std::uint32_t key_position, ColumnType type,
                    const DeadKeys& earlier) {
  if (count_gone(segment, part) > Origin::kMostDropped) return false;
  absl::flat_hash_map<std::uint32_t, std::int64_t> known;
  for (const Row& dead : earlier.rows_) {
    if (part.rows.begin <= dead.row && dead.row < part.rows.end) known[dead.row] = dead.token;
  }
  std::vector<std::uint32_t> gone;
  for (const std::uint32_t row : part.origin ? std::span(part.origin->dropped) : std::span<const std::uint32_t>()) {
    if (!known.contains(gone.emplace_back(part.rows.begin + row))) return false;
  }
  std::vector<std::uint32_t> unknown;
  if (segment.dead) segment.dead->list(0, unknown);
  std::erase_if(unknown, [&](std::uint32_t row) { return known.contains(gone.emplace_back(part.from_block(row))); });
  if (!unknown.empty()) {
    if (++blocks_asked_ > kMostBlocksAtOnce) return false;
    const auto keys = segment.block->read_column(key_position, type, unknown);
    if (!keys) return false;
    TH_PROBE("rows_dead_keys_read");
    for (auto row = unknown.begin(); const std::int64_t token : keys->tokens()) known[part.from_block(*row++)] = token;
  }
  for (const std::uint32_t row : gone) rows_.push_back({known.at(row), row});
  return true;
}

DeadKeys::Among DeadKeys::among(std::int64_t token, Run rows) const {
  const auto begin = std::ranges::lower_bound(rows_, Row{token, rows.begin});
  const bool any = begin != rows_.end() && begin->token == token;
  const auto end = any ? std::lower_bound(begin, rows_.end(), Row{token, rows.end}) : begin;
  Among among{.listed = {begin, end}, .count = static_cast<std::uint32_t>(end - begin)};
  if (any) among.hash = hashes_[end - rows_.begin()] - hashes_[begin - rows_.begin()];
  for (const Unlisted& part : unlisted_) {
    if (part.rows.end <= rows.begin || rows.end <= part.rows.begin) continue;
    among = {among.listed, false, among.count + part.count, among.hash + part.hash};
  }
  return among;
}

}  // namespace th::rows
