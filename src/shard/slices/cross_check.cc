#include "shard/slices/cross_check.h"

#include "base/check.h"
#include "partial/difference.h"

namespace th::slices {

Result<std::optional<std::string>> cross_check(WindowSum& sums, const Scope& scope, Range window, const Slice& whole,
                                               const Sizes& sizes, const abi::Budget& budget, std::uint64_t draw) {
  const Moment& moment = *scope.moment;
  const Range dense = window & moment.orders() & moment.dense();
  if (!moment.ordered() || dense.empty() || dense.spread() == 0) return std::nullopt;
  // Between two leaves, so that no rows are read for it.
  const double leaves_rows = sizes.leaf * static_cast<double>(moment.members().size());
  const auto place = static_cast<std::int64_t>(static_cast<std::uint64_t>(dense.min) + draw % dense.spread());
  const std::int64_t middle = slice_at(place, level_within(leaves_rows / moment.density())).min;
  if (middle <= window.min) return std::nullopt;

  const Slice older = TH_TRY(sums.sum(scope, {window.min, middle - 1}));
  const Slice newer = TH_TRY(sums.sum(scope, {middle, window.max}));
  TH_PROBE("slices.cross_checked");
  if (older.rows + newer.rows != whole.rows) return "its count of rows";
  const SlicePartial both =
      TH_TRY(SlicePartial::sum(std::array{&older.partial, &newer.partial}, sums.rosters(), budget));
  // Keys that were left without a value may be listed or not, so only winners above those are compared.
  const bool clear = both.has_clear_winners(abi::Ranking::spanning) && both.has_clear_winners(abi::Ranking::local);
  if (!clear || !both.lists_like(whole.partial)) return std::nullopt;
  const auto member =
      TH_TRY(find_difference(std::array{both.bytes()}, std::array{whole.partial.bytes()}, Compared::winners));
  return member ? std::optional(fmt::format("its member '{}'", *member)) : std::nullopt;
}

}  // namespace th::slices
