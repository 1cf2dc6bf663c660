#include "partial/windows.h"

#include <deque>

#include "base/memory_account.h"
#include "partial/key_union.h"
#include "partial/merged.h"

namespace th {
namespace {

constexpr std::uint32_t kAbsent = KeyUnion::kAbsent;

// `rows` has, for each key of all windows, its row in this one.
void write_window(TallyWriter& out, const abi::TallyView& tally, std::span<const std::uint32_t> rows) {
  for (const abi::ColumnView& column : tally.columns) {
    const abi::Merge merge = column.header.merge;
    if (column.header.sparse) {
      out.sparse_column(merge, rows.size(), [&](std::size_t key, auto emit) {
        if (rows[key] == kAbsent) return;
        for (auto [entry, end] = column.ends.extent(rows[key]); entry < end; ++entry) {
          emit(column.indexes.narrow(entry), column.values.wide(entry));
        }
      });
      continue;
    }
    if (merge == abi::Merge::sum && column.values.width() <= sizeof(std::int32_t)) {
      column.values.visit([&](auto value) {
        const auto at = [=](std::size_t key) {
          return rows[key] == kAbsent ? 0 : static_cast<std::int64_t>(value(rows[key]));
        };
        out.column(merge, rows.size(), at, abi::Magnitudes{INT32_MAX});
      });
      continue;
    }
    const abi::Wide nothing = merge == abi::Merge::sum   ? abi::Wide()
                              : merge == abi::Merge::min ? abi::kNoMinimum
                                                         : abi::kNoMaximum;
    out.column(merge, rows.size(),
               [&](std::size_t key) { return rows[key] == kAbsent ? nothing : column.values.wide(rows[key]); });
  }
}

// One of the windows of a join, with the keys of all.
std::vector<abi::TallyView> window_of(const Tallies& join, std::size_t window, std::size_t windows) {
  std::vector<abi::TallyView> tallies;
  for (const abi::TallyView& tally : join.views()) {
    const std::size_t columns = tally.columns.size() / windows;
    const auto own = std::span(tally.columns).subspan(window * columns, columns);
    tallies.push_back({tally.header, tally.keys, tally.key_bytes, {own.begin(), own.end()}});
  }
  return tallies;
}

// At most, for `keys` keys of all windows.
std::uint64_t written_bytes(const abi::TallyView& window, std::uint64_t keys) {
  constexpr std::uint64_t kHeaderBytes = 32;
  std::uint64_t total = 0;
  for (const abi::ColumnView& column : window.columns) {
    total += kHeaderBytes;
    if (column.header.sparse) {
      total += keys * sizeof(std::int32_t) + column.indexes.bytes().size() + column.values.bytes().size();
    } else if (column.header.merge == abi::Merge::sum) {
      total += keys * std::max<std::uint64_t>(column.values.width(), sizeof(std::int32_t));
    } else {
      total += keys * (window.size() < keys ? sizeof(abi::Wide) : column.values.width());
    }
  }
  return total;
}

// One tally in all windows. It has every key in every window, so it may take many times what they do.
struct Join {
  std::vector<abi::TallyView> windows;
  std::size_t alike;  // The first so many have the same keys.
  KeyUnion keys{std::span(windows).subspan(alike - 1)};

  std::size_t columns() const { return windows.size() * windows.front().columns.size(); }

  std::uint64_t size_bytes() const {
    std::uint64_t total = kUsualPartialBytes + keys.written_bytes();
    for (const abi::TallyView& window : windows) total += written_bytes(window, keys.size());
    return total;
  }

  void write(TallyWriter& out) const {
    keys.write(out, windows.front().header, columns());
    for (std::size_t window = 0; window < windows.size(); ++window)
      write_window(out, windows[window], keys.rows_in(window < alike ? 0 : window - alike + 1));
  }
};

Result<> check_joinable(std::span<const abi::TallyView> windows) {
  const abi::TallyView& like = windows.front();
  const std::size_t columns = windows.size() * like.columns.size();
  if (columns > abi::kMaxTallyColumns) {
    return fail(Code::failed, "bad_plan", "all windows of {} have {} measures together, and the limit is {}",
                like.header.name, columns, abi::kMaxTallyColumns);
  }
  for (const abi::TallyView& window : windows) {
    if (window.header.keep != abi::kKeepAll) {
      return fail(Code::failed, "function_trapped", "a stage with windows calls keep() in rank(), not in partition()");
    }
    TH_TRY(MergedTally(like).expect(window));
  }
  return {};
}

}  // namespace

abi::Budget budget_on_host(abi::Budget budget) {
  budget.partial_bytes = std::max(budget.partial_bytes, budget.memory_bytes);
  budget.keys = std::max(budget.keys, budget.memory_bytes / (Footprint::kKeyBytes + Footprint::kValueBytes));
  return budget;
}

Result<std::shared_ptr<const Tallies>> side_by_side(std::span<const std::shared_ptr<const Tallies>> windows,
                                                    const abi::Budget& budget, std::size_t in_first) {
  if (windows.size() == 1) return windows[0];
  std::vector<std::vector<abi::TallyView>> earlier;
  for (std::size_t window = 0; window < in_first; ++window) earlier.push_back(window_of(*windows[0], window, in_first));
  std::vector<std::span<const abi::TallyView>> partials(earlier.begin(), earlier.end());
  for (const auto& window : windows.subspan(1)) partials.push_back(window->views());
  const auto like = std::ranges::max(partials, {}, [](auto tallies) { return tallies.size(); });
  if (like.empty()) return windows[0];
  MemoryAccount::Lease lease;
  std::uint64_t union_bytes = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t spare_bytes = 0;
  std::deque<Join> joins;
  Footprint total;
  for (std::size_t position = 0; position < like.size(); ++position) {
    std::vector<abi::TallyView> tallies;
    for (const auto partial : partials) {
      // A window without rows may have no tallies at all.
      tallies.push_back(position < partial.size() ? partial[position] : like[position]);
      if (position >= partial.size()) tallies.back().keys = {};
    }
    TH_TRY(check_joinable(tallies));
    for (const abi::TallyView& tally : std::span(tallies).subspan(in_first - 1))
      union_bytes += tally.size() * KeyUnion::kBytesPerRow;
    TH_TRY(lease.cover(union_bytes));
    const Join& join = joins.emplace_back(std::move(tallies), in_first);
    total.keys += join.keys.size();
    total.bytes += join.keys.size() * (Footprint::kKeyBytes + Footprint::kValueBytes * join.columns());
    TH_TRY(total.check(budget));
    size_bytes += join.size_bytes();
    // The keys are gathered first, and that copy goes before the columns come.
    spare_bytes = std::max(spare_bytes, std::max(2 * join.keys.written_bytes(), join.size_bytes()) - join.size_bytes());
  }
  MemoryAccount::Lease spare;
  TH_TRY(spare.cover(spare_bytes));
  MemoryAccount::Lease written;
  TH_TRY(written.cover(size_bytes));
  Bytes bytes;
  bytes.reserve(size_bytes);
  TallyWriter out(like.size(), {&bytes});
  for (const Join& join : joins) join.write(out);
  std::shared_ptr<const Tallies> joined = TH_TRY(Tallies::read(std::move(bytes)));
  TH_TRY(Footprint::of(joined->views()).check(budget));
  return joined;
}

Result<Disclosure> disclose_together(std::span<const Disclosure> windows, Declared declared, std::uint32_t sources,
                                     const abi::Budget& budget, std::string_view forecast) {
  if (windows.size() == 1) {
    const KeptTallies& kept = *windows[0].kept;
    return Partial(kept.listed()).disclose(sources, budget, forecast, declared);
  }
  std::vector<std::shared_ptr<const Tallies>> partials;
  for (const Disclosure& window : windows) partials.push_back(window.kept->listed());
  const auto joined = TH_TRY(side_by_side(partials, declared.any() ? budget_on_host(budget) : budget));
  return Partial(joined).disclose(sources, budget, forecast, declared);
}

}  // namespace th
