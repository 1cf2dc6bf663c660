#include "partial/running_partial.h"

#include "base/ensure.h"
#include "partial/windows.h"

namespace th {

Result<RunningPartial> RunningPartial::of(std::span<const abi::TallyLayout> layouts, Counted partials,
                                          std::size_t windows, const abi::Budget& budget) {
  const std::shared_ptr<const Tallies> joined = TH_TRY(side_by_side(partials, budget));
  TH_ENSURE(joined->views().size() == layouts.size(), "a partial has the tallies of its stage");
  RunningPartial all;
  all.windows_ = windows;
  MemoryAccount::Lease copies;
  std::uint64_t copied_bytes = windows > 1 ? joined->bytes().size() : 0;
  for (std::size_t at = 0; at < layouts.size(); ++at) {
    const abi::TallyView& tally = joined->views()[at];
    TH_ENSURE(tally.columns.size() == (layouts[at].columns.size() + (layouts[at].scalar ? 0 : 1)) * windows,
              "a running tally starts from counted ones");
    // Each gets bytes of its own, which go when it has a new base.
    std::shared_ptr<const Tallies> own = joined;
    if (layouts.size() > 1) {
      TH_TRY(copies.cover(copied_bytes += encoded_bytes(tally)));
      Bytes bytes;
      bytes.reserve(encoded_bytes(tally) + kUsualPartialBytes);
      TallyWriter out(1, {&bytes});
      write_all(out, tally);
      own = TH_TRY(Tallies::read(std::move(bytes)));
    }
    all.tallies_.emplace_back(std::move(own), 0, layouts[at].scalar ? 0 : windows);
  }
  return all;
}

Result<RunningPartial> RunningPartial::moved(Counted added, Counted removed, const abi::Budget& budget) const {
  const auto entering = TH_TRY(side_by_side(added, budget));
  const auto leaving = TH_TRY(side_by_side(removed, budget));
  TH_ENSURE(entering->views().size() == tallies_.size() && leaving->views().size() == tallies_.size(),
            "a partial is moved by rows of its own stage");
  RunningPartial next;
  next.windows_ = windows_;
  for (std::size_t at = 0; at < tallies_.size(); ++at)
    next.tallies_.push_back(TH_TRY(tallies_[at].moved(entering->views()[at], leaving->views()[at])));
  if (next.size_bytes() <= budget.memory_bytes) return next;
  return fail(Code::budget, "memory", "the tallies need more than the cap on memory");
}

std::uint64_t RunningPartial::size_bytes() const {
  std::uint64_t total = 0;
  for (const RunningTally& tally : tallies_) total += tally.size_bytes();
  return total;
}

Result<Disclosure> RunningPartial::disclose(Declared declared, std::uint32_t sources, const abi::Budget& budget) const {
  Bytes bytes;
  TallyWriter out(tallies_.size(), {&bytes});
  for (std::uint32_t at = 0; at < tallies_.size(); ++at)
    declared.stays(at) ? tallies_[at].write(out, {}) : tallies_[at].write(out);
  Partial others;
  TH_TRY(others.add(std::move(bytes), budget));
  declared.running = &tallies_;
  return std::move(others).disclose(sources, budget, {}, declared);
}

Result<Partial> RunningPartial::ranked(std::span<const abi::TallyHeader> headers, bool is_alone,
                                       const abi::Budget& budget) const {
  Bytes bytes;
  TallyWriter out(tallies_.size(), {&bytes});
  MemoryAccount::Lease copies;
  std::uint64_t copied_bytes = 0;
  Footprint left_out;  // The caps hold for all keys of a spanning top.
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    const RunningTally& tally = tallies_[at];
    const abi::TallyHeader& header = headers[at];
    const bool decides =
        header.ranking == abi::Ranking::local || (header.ranking == abi::Ranking::spanning && is_alone);
    if (!decides) TH_TRY(copies.cover(copied_bytes += 2 * tally.size_bytes()));
    Bytes own;
    TallyWriter alone(1, {&own});
    decides ? tally.write(alone, tally.best(header.keep)) : tally.write(alone);
    abi::TallyView view = TH_TRY(read_tallies(own))[0];
    view.header = header;
    decides ? write_rows(out, view, best_rows(view, header.keep)) : write_all(out, view);
    if (!decides || header.ranking == abi::Ranking::local) continue;
    left_out.keys += tally.size() - std::min<std::size_t>(tally.size(), header.keep);
    for (const RunningTally::Layer layer : RunningTally::kLayers)
      left_out.bytes += Footprint::of({&tally[layer], 1}).bytes;
  }
  const Footprint written = Footprint::of(TH_TRY(read_tallies(bytes)));
  TH_TRY((Footprint{written.keys + left_out.keys, written.bytes + left_out.bytes}.check(budget)));
  copies.shrink_to(0);
  Partial partial;
  TH_TRY(partial.add(std::move(bytes), budget));
  return partial;
}

Result<Partial> RunningPartial::window(std::size_t number) const {
  Bytes bytes;
  TallyWriter out(tallies_.size(), {&bytes});
  for (const RunningTally& tally : tallies_) {
    const auto whole = TH_TRY(tally.counted());
    abi::TallyView own = whole->views()[0];
    const auto columns = std::ssize(own.columns) / static_cast<std::ptrdiff_t>(windows_);
    own.columns.erase(own.columns.begin(), own.columns.begin() + static_cast<std::ptrdiff_t>(number) * columns);
    own.columns.resize(columns);
    TallyRows rows = all_rows(own);
    if (tally.is_counted()) std::erase_if(rows, [&](auto row) { return own.columns.back().values.narrow(row) == 0; });
    write_rows(out, own, rows);
  }
  return Partial(TH_TRY(Tallies::read(std::move(bytes))));
}

}  // namespace th
