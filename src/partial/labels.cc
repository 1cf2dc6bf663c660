#include "partial/labels.h"

#include <algorithm>
#include <map>

#include "base/memory_account.h"

namespace th {
namespace {

constexpr std::string_view kNoLabel("\0", 1);
// A cache of small copies stays short enough to search.
constexpr std::size_t kMostCopies = 32;
constexpr std::uint32_t kUnused = UINT32_MAX;
constexpr std::uint64_t kBytesPerLine = 5;  // Beside its label and key: where it ends, and a count.
constexpr std::uint64_t kIndexBytesPerKey = 56;

struct Line {
  std::string_view label;
  std::string_view key;
};

std::optional<Line> line_of(std::string_view bytes) {
  std::uint32_t label_bytes = 0;
  if (bytes.size() < sizeof label_bytes) return std::nullopt;
  std::memcpy(&label_bytes, bytes.data(), sizeof label_bytes);
  bytes.remove_prefix(sizeof label_bytes);
  if (bytes.size() < label_bytes) return std::nullopt;
  return Line{bytes.substr(0, label_bytes), bytes.substr(label_bytes)};
}

auto malformed() { return fail(Code::failed, "malformed_partial", "a function output malformed labels"); }

// `places` has, for each row, the place of its label among the `count` that are written, or kUnused.
Result<> write_dense(TallyWriter& out, const abi::ColumnView& column, const TallyRows& places, std::size_t count) {
  const abi::Merge merge = column.header.merge;
  std::vector<Int128> totals(count, merge == abi::Merge::sum ? 0 : merge == abi::Merge::min ? kAboveAll : kBelowAll);
  const bool fits = column.values.visit([&](auto value) {
    for (std::size_t row = 0; row < places.size(); ++row) {
      if (places[row] == kUnused) continue;
      Int128& total = totals[places[row]];
      total = combine(merge, total, value(row));
      if (!in_range(total)) return false;
    }
    return true;
  });
  if (!fits) return out_of_range();
  out.column(merge, count, [&](std::size_t place) { return abi::Wide::of(totals[place]); });
  return {};
}

Result<> write_sparse(TallyWriter& out, const abi::ColumnView& column, const TallyRows& places, std::size_t count) {
  std::vector<std::map<std::int64_t, Int128>> totals(count);
  for (std::size_t row = 0; row < places.size(); ++row) {
    if (places[row] == kUnused) continue;
    for (auto [entry, end] = column.ends.extent(row); entry < end; ++entry) {
      const Int128 value = column.values.wide(entry).value();
      const auto [total, is_new] = totals[places[row]].emplace(column.indexes.narrow(entry), value);
      if (!is_new) total->second = combine(column.header.merge, total->second, value);
      if (!in_range(total->second)) return out_of_range();
    }
  }
  out.sparse_column(column.header.merge, count, [&](std::size_t place, auto emit) {
    for (const auto& [index, total] : totals[place]) emit(index, abi::Wide::of(total));
  });
  return {};
}

}  // namespace

Result<LabelPiece::Shared> LabelPiece::of(std::shared_ptr<const Tallies> tallies) {
  for (const abi::TallyView& lines : tallies->views()) {
    if (lines.header.key_kind != abi::KeyKind::bytes) return malformed();
  }
  return std::make_shared<const LabelPiece>(sha256(tallies->bytes()), tallies);
}

std::uint64_t LabelPiece::size_bytes() const {
  std::uint64_t total = 0;
  for (const abi::TallyView& lines : tallies->views()) total += lines.key_bytes.size() + lines.size() * kBytesPerLine;
  return total;
}

Result<std::shared_ptr<const Labels>> Labels::of(std::vector<LabelPiece::Shared> pieces, abi::KeyKind kind) {
  auto all = std::make_shared<Labels>(std::move(pieces), kind);
  all->labels_.insert(kNoLabel);
  std::vector<Line> lines;
  for (const LabelPiece::Shared& piece : all->pieces_) {
    for (const abi::TallyView& tally : piece->tallies->views()) {
      for (std::size_t row = 0; row < tally.size(); ++row) {
        const std::optional<Line> line = line_of(tally.bytes_key(row));
        if (!line || (kind == abi::KeyKind::integer && line->key.size() != sizeof(std::int64_t))) return malformed();
        lines.push_back(*line);
      }
    }
  }
  TallyRows keys(lines.size());
  TallyRows labels(lines.size());
  all->labels_.insert([&](std::size_t i) { return lines[i].label; }, labels);
  if (kind == abi::KeyKind::bytes) {
    all->keys_.insert([&](std::size_t i) { return lines[i].key; }, keys);
  } else {
    std::vector<std::int64_t> numbers(lines.size());
    for (std::size_t i = 0; i < lines.size(); ++i) std::memcpy(&numbers[i], lines[i].key.data(), sizeof numbers[i]);
    all->keys_.insert(numbers, keys);
  }
  for (std::size_t i = 0; i < lines.size(); ++i) {
    if (keys[i] == all->label_of_.size()) all->label_of_.push_back(labels[i]);
    if (all->label_of_[keys[i]] != labels[i]) {
      return fail(Code::failed, "function_trapped",
                  "a TallyVia met a key whose rows in the other table differ in their label");
    }
  }
  return all;
}

bool Labels::is(std::span<const Digest> digests, abi::KeyKind kind) const {
  return keys_.kind() == kind && std::ranges::equal(pieces_, digests, {}, &LabelPiece::digest);
}

std::uint64_t Labels::size_bytes() const {
  std::uint64_t total = keys_.key_bytes() + labels_.key_bytes() + kIndexBytesPerKey * (keys_.size() + labels_.size());
  for (const LabelPiece::Shared& piece : pieces_) total += piece->tallies->bytes().size();
  return total;
}

TallyRows Labels::of_keys(const abi::TallyView& tally) const {
  TallyRows labels(tally.size());
  const KeySet::Matches found = keys_.find(tally);
  for (std::size_t i = 0; i < found.rows.size(); ++i) labels[found.rows[i]] = label_of_[found.numbers[i]];
  return labels;
}

Result<> Labels::write_relabelled(TallyWriter& out, const abi::TallyView& tally, TallyRows places,
                                  std::span<const std::uint32_t> hidden) const {
  for (const std::uint32_t row : hidden) places[row] = kUnused;
  TallyRows place_of(labels_.size(), kUnused);
  TallyRows used;
  for (std::uint32_t& place : places) {
    const std::uint32_t label = place;
    if (label == kUnused) continue;
    if (place_of[label] == kUnused) {
      place_of[label] = static_cast<std::uint32_t>(used.size());
      used.push_back(label);
    }
    place = place_of[label];
  }
  labels_.write(out, {tally.header.name, abi::KeyKind::bytes}, tally.columns.size(), used);
  for (const abi::ColumnView& column : tally.columns) {
    TH_TRY((column.header.sparse ? write_sparse : write_dense)(out, column, places, used.size()));
  }
  return {};
}

std::shared_ptr<const Labels> LabelCache::find(std::span<const Digest> digests, abi::KeyKind kind) {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find_if(recent_, [&](const auto& labels) { return labels->is(digests, kind); });
  if (found == recent_.end()) return nullptr;
  recent_.splice(recent_.begin(), recent_, found);
  return *found;
}

LabelPiece::Shared LabelCache::find_piece(const Digest& digest) {
  const std::lock_guard lock(mutex_);
  for (const auto& labels : recent_) {
    const auto found = std::ranges::lower_bound(labels->pieces(), digest, {}, &LabelPiece::digest);
    if (found != labels->pieces().end() && (*found)->digest == digest) return *found;
  }
  return nullptr;
}

Result<std::shared_ptr<const Labels>> LabelCache::build(std::vector<LabelPiece::Shared> pieces, abi::KeyKind kind) {
  std::vector<Digest> digests;
  std::uint64_t index_bytes = 0;
  for (const LabelPiece::Shared& piece : pieces) {
    digests.push_back(piece->digest);
    for (const abi::TallyView& lines : piece->tallies->views())
      index_bytes += lines.key_bytes.size() + lines.size() * (sizeof(Line) + kIndexBytesPerKey);
  }
  const std::lock_guard lock(building_);
  if (auto labels = find(digests, kind)) return labels;
  MemoryAccount::Lease lease;
  TH_TRY(lease.grow_to(index_bytes));
  auto labels = TH_TRY(Labels::of(std::move(pieces), kind));
  add(labels);
  return labels;
}

void LabelCache::add(std::shared_ptr<const Labels> labels) {
  const std::lock_guard lock(mutex_);
  std::uint64_t size_bytes = recent_.emplace_front(std::move(labels))->size_bytes();
  auto end = std::next(recent_.begin());
  for (std::size_t copies = 1; end != recent_.end() && copies < kMostCopies; ++end, ++copies) {
    size_bytes += (*end)->size_bytes();
    if (size_bytes > kMostBytes) break;
  }
  recent_.erase(end, recent_.end());
}

}  // namespace th
