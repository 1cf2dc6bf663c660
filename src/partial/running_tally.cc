#include "partial/running_tally.h"

#include <mutex>

#include "base/check.h"
#include "base/ensure.h"
#include "base/memory_account.h"
#include "partial/flat_tally.h"
#include "partial/row_index.h"
#include "partial/splice.h"

namespace th {
namespace {

// A key of a new base is copied, indexed and grouped in about the time that it takes to copy one of a patch.
constexpr std::uint64_t kCopiesForABase = 1;
constexpr std::uint64_t kLeasedFromOneIn = 32;  // Of the memory.

bool is_count(std::size_t column, std::size_t columns, std::size_t counted_windows) {
  return counted_windows != 0 && (column + 1) % (columns / counted_windows) == 0;
}

abi::TallyView without_rows(const abi::TallyView& tally) {
  abi::TallyView none{tally.header};
  for (const abi::ColumnView& column : tally.columns) none.columns.push_back({column.header});
  return none;
}

bool are_alike(const abi::TallyView& a, const abi::TallyView& b) {
  return a.header.key_kind == b.header.key_kind &&
         std::ranges::equal(a.columns, b.columns, {}, &abi::ColumnView::header, &abi::ColumnView::header);
}

void add_to(FlatTally& flat, const abi::TallyView& tally) {
  flat.locate(tally);
  flat.add_located(tally);
}

}  // namespace

struct RunningTally::Stored {
  Stored(std::shared_ptr<const Tallies> bytes, abi::TallyView tally, std::size_t counted_windows)
      : owner(std::move(bytes)), counted(std::move(tally)), shown{counted.header, counted.keys, counted.key_bytes} {
    for (std::size_t at = 0; at < counted.columns.size(); ++at) {
      if (!is_count(at, counted.columns.size(), counted_windows)) shown.columns.push_back(counted.columns[at]);
    }
  }

  // A tally that is never moved gets too few look-ups to pay for an index.
  const RowIndex* index(bool makes) {
    const std::lock_guard lock(mutex);
    if (makes && !rows) rows.emplace(counted);
    return rows ? &*rows : nullptr;
  }

  const std::shared_ptr<const Tallies> owner;
  const abi::TallyView counted;
  abi::TallyView shown;

  std::mutex mutex;  // Guards the rest.
  std::weak_ptr<const void> lease;
  std::optional<RowIndex> rows;
  std::vector<abi::KeyPart> parts;
  std::shared_ptr<const Groups> groups;
  std::weak_ptr<const void> source;
  std::shared_ptr<const TallyRows> numbers;
  std::array<std::pair<Bytes, std::shared_ptr<const void>>, 2> derived;  // The latest first.
};

RunningTally::RunningTally(std::shared_ptr<const Tallies> partial, std::size_t position, std::size_t counted_windows)
    : counted_windows_(counted_windows) {
  const abi::TallyView& tally = partial->views()[position];
  TH_CHECK(counted_windows == 0 || (!tally.columns.empty() && tally.columns.size() % counted_windows == 0));
  layers_ = {std::make_shared<Stored>(partial, tally, counted_windows),
             std::make_shared<Stored>(partial, without_rows(tally), counted_windows)};
}

const abi::TallyView& RunningTally::operator[](Layer layer) const { return layers_[layer]->shown; }

std::uint64_t RunningTally::size_bytes() const {
  constexpr std::uint64_t kDerivedBytesPerKey = RowIndex::kBytesPerKey + sizeof(std::uint32_t);
  std::uint64_t total = sizeof *this + std::span(hidden_).size_bytes();
  for (const auto& layer : layers_)
    total += sizeof *layer + encoded_bytes(layer->counted) + layer->counted.size() * kDerivedBytesPerKey;
  return total;
}

std::shared_ptr<const void> RunningTally::lease() const {
  if (size_bytes() <= MemoryAccount::of_process().bound_bytes() / kLeasedFromOneIn) return nullptr;
  Stored& base = *layers_[kBase];
  const std::lock_guard lock(base.mutex);
  if (auto shared = base.lease.lock()) return shared;
  const auto lease = std::make_shared<MemoryAccount::Lease>();
  lease->count(size_bytes());
  base.lease = lease;
  return lease;
}

Result<std::shared_ptr<const Tallies>> RunningTally::counted() const {
  const abi::TallyView& base = layers_[kBase]->counted;
  const abi::TallyView& patch = layers_[kPatch]->counted;
  Bytes bytes;
  bytes.reserve(encoded_bytes(base) + encoded_bytes(patch) + kUsualPartialBytes);
  TallyWriter out(1, {&bytes});
  write_spliced(out, base, hidden_, patch);
  return Tallies::read(std::move(bytes));
}

Result<RunningTally> RunningTally::moved(const abi::TallyView& added, const abi::TallyView& removed) const {
  const abi::TallyView& base = layers_[kBase]->counted;
  TH_ENSURE(are_alike(added, base) && are_alike(removed, base), "a tally is moved by rows of its own stage");
  if (added.size() == 0 && removed.size() == 0) return *this;

  const RowIndex& index = *layers_[kBase]->index(true);
  TallyRows touched = index.find(added);
  std::ranges::copy(index.find(removed), std::back_inserter(touched));
  std::erase_if(touched, [this](std::uint32_t row) { return is_hidden(row); });
  std::ranges::sort(touched);
  touched.erase(std::ranges::unique(touched).begin(), touched.end());

  abi::TallyLayout layout{.key_kind = base.header.key_kind};
  for (const abi::ColumnView& column : base.columns) layout.columns.push_back(column.header);
  FlatTally patch(layout);
  add_to(patch, layers_[kPatch]->counted);
  const Bytes before = rewrite({&base, 1}, [&](const abi::TallyView& /*base*/) { return touched; });
  add_to(patch, TH_TRY(read_tallies(before))[0]);
  add_to(patch, added);
  patch.locate(removed);
  if (!patch.subtract_located(removed)) return fail(Code::unavailable, "not_by_slices", "an extreme may have gone");

  std::vector<bool> is_present(patch.size(), counted_windows_ == 0);
  for (std::size_t at = 0; at < base.columns.size(); ++at) {
    if (!is_count(at, base.columns.size(), counted_windows_)) continue;
    for (std::size_t key = 0; const std::int64_t entries : patch.cells(at).lows()) {
      TH_ENSURE(entries >= 0, "a key has the entries that are taken from it");
      if (entries > 0) is_present[key] = true;
      ++key;
    }
  }
  TallyRows present = first_rows(patch.size());
  std::erase_if(present, [&](std::uint32_t key) { return !is_present[key]; });
  Bytes bytes;
  TallyWriter out(1, {&bytes});
  patch.write(out, present, 0);

  const std::shared_ptr<const Tallies> written = TH_TRY(Tallies::read(std::move(bytes)));
  abi::TallyView named = written->views()[0];
  named.header = base.header;
  RunningTally next = *this;
  next.layers_[kPatch] = std::make_shared<Stored>(written, std::move(named), counted_windows_);
  next.hidden_.clear();
  std::ranges::merge(hidden_, touched, std::back_inserter(next.hidden_));
  next.copied_keys_ += patch.size();
  if (next.copied_keys_ <= kCopiesForABase * base.size()) {
    TH_PROBE("running_tally.patched");
    return next;
  }
  TH_PROBE("running_tally.rebased");
  return RunningTally(TH_TRY(next.counted()), 0, counted_windows_);
}

RunningTally::Rows RunningTally::find(const abi::TallyView& keys) const {
  Rows rows;
  for (const Layer layer : kLayers) {
    if ((*this)[layer].size() == 0) continue;
    if (const RowIndex* const index = layers_[layer]->index(false)) {
      rows[layer] = index->find(keys);
      std::ranges::sort(rows[layer]);
      rows[layer].erase(std::ranges::unique(rows[layer]).begin(), rows[layer].end());
    } else {
      KeySet names(keys.header.key_kind);
      names.insert(keys);
      rows[layer] = names.find((*this)[layer]).rows;
    }
  }
  std::erase_if(rows[kBase], [this](std::uint32_t row) { return is_hidden(row); });
  return rows;
}

// The base remembers more of its best than are wanted, since some of those come to be hidden.
RunningTally::Rows RunningTally::best(std::size_t count) const {
  const abi::TallyView& base = (*this)[kBase];
  const std::size_t listed = std::bit_ceil(2 * count);
  TallyRows rows = *std::static_pointer_cast<const TallyRows>(derived_from_base(
      "best " + std::to_string(listed), [&] { return std::make_shared<const TallyRows>(best_rows(base, listed)); }));
  const auto drop_hidden = [&] { std::erase_if(rows, [this](std::uint32_t row) { return is_hidden(row); }); };
  drop_hidden();
  if (rows.size() < count && listed < base.size()) {
    TH_PROBE("running_tally.ranked_anew");
    rows = best_rows(base, count + hidden_.size());
    drop_hidden();
  }
  rows.resize(std::min(rows.size(), count));
  return {std::move(rows), best_rows((*this)[kPatch], count)};
}

void RunningTally::write(TallyWriter& out) const { write_spliced(out, (*this)[kBase], hidden_, (*this)[kPatch]); }

void RunningTally::write(TallyWriter& out, const Rows& rows) const {
  if (rows[kPatch].empty()) return write_rows(out, (*this)[kBase], rows[kBase]);
  write_both(out, [&](TallyWriter& part, Layer layer) { write_rows(part, (*this)[layer], rows[layer]); });
}

std::shared_ptr<const Groups> RunningTally::groups(Layer layer, std::span<const abi::KeyPart> parts) const {
  Stored& stored = *layers_[layer];
  if (parts.empty()) return std::make_shared<const Groups>(parts, stored.shown);
  const std::lock_guard lock(stored.mutex);
  if (!std::ranges::equal(stored.parts, parts)) {
    stored.groups = std::make_shared<const Groups>(parts, stored.shown);
    stored.parts.assign(parts.begin(), parts.end());
  }
  return stored.groups;
}

std::shared_ptr<const TallyRows> RunningTally::numbers(Layer layer, const std::shared_ptr<const void>& source,
                                                       absl::FunctionRef<TallyRows()> make) const {
  Stored& stored = *layers_[layer];
  const std::lock_guard lock(stored.mutex);
  if (stored.source.lock() != source) {
    stored.numbers = std::make_shared<const TallyRows>(make());
    stored.source = source;
  }
  return stored.numbers;
}

std::shared_ptr<const void> RunningTally::derived_from_base(
    const Bytes& name, absl::FunctionRef<std::shared_ptr<const void>()> make) const {
  Stored& stored = *layers_[kBase];
  const std::lock_guard lock(stored.mutex);
  auto& [latest, other] = stored.derived;
  if (latest.first != name) std::swap(latest, other);
  if (latest.first != name) latest = {name, make()};
  return latest.second;
}

void write_both(TallyWriter& out, absl::FunctionRef<void(TallyWriter&, RunningTally::Layer)> write) {
  Bytes bytes;
  TallyWriter both(RunningTally::kLayers.size(), {&bytes});
  for (const RunningTally::Layer layer : RunningTally::kLayers) write(both, layer);
  std::vector<abi::TallyView> views;
  TH_CHECK(read_tallies(bytes, views));
  write_spliced(out, views[RunningTally::kBase], {}, views[RunningTally::kPatch]);
}

}  // namespace th
