#include "shard/tree/block_maker.h"

#include <deque>

#include "base/check.h"
#include "shard/tree/block_rows.h"
#include "shard/tree/recording.h"

namespace th::slices {
namespace {

// A family forgoes leaves once one is larger, as those of large whole tallies are.
constexpr std::size_t kMostLeafBytes = 16_KiB;

struct Link {
  Commission* commission;
  const Selection* selection;
  bool makes_leaves = false;
};
using Chain = std::vector<Link>;

// Each goes behind the largest that it contains, as long as that ends a chain.
std::vector<Chain> chains_of(std::vector<Link> links) {
  std::ranges::stable_sort(links, {}, [](const Link& link) { return link.selection->rows; });
  std::vector<Chain> chains;  // By their ends, ascending.
  for (const Link& link : links) {
    const auto found = std::find_if(chains.rbegin(), chains.rend(), [&](const Chain& chain) {
      return link.selection->contains(*chain.back().selection);
    });
    if (found != chains.rend()) TH_PROBE("slices.made_from_a_stricter");
    found == chains.rend() ? void(chains.emplace_back())
                           : void(std::rotate(found.base() - 1, found.base(), chains.end()));
    chains.back().push_back(link);
  }
  return chains;
}

class Maker {
 public:
  Maker(PartitionId partition, const rows::TableVersion& table, const Outline& outline, const Outline::Part& block)
      : partition_(partition),
        block_(block),
        leaves_(outline.leaves(block)),
        rows_(table.layout->segments[block.segment], *table.layout->shape) {}

  // They have one function.
  void make(std::span<Commission* const> commissions) {
    std::vector<Link> links;
    for (Commission* commission : commissions) {
      const Result<const Selection*> selection = rows_.select(commission->family.input().filters);
      if (!selection) commission->made = std::unexpected(selection.error());
      if (selection) links.push_back({commission, *selection, !leaves_.empty() && commission->family.wants_leaves()});
    }
    const Form& form = commissions[0]->family.form();
    std::optional<Recording> recording;
    if (Recording::suits(form)) recording.emplace(form, commissions[0]->work.budget());
    for (const Chain& chain : chains_of(std::move(links))) {
      if (recording && replay(chain, *recording)) continue;
      recording.reset();
      const Result<> added = add_up(chain);
      // One that fails for its rows or its caps must not take the others along.
      for (const Link& link : added ? std::span<const Link>() : chain) {
        if (const Result<> alone = chain.size() > 1 ? add_up({link}) : added; !alone)
          link.commission->made = std::unexpected(alone.error());
      }
    }
  }

 private:
  // Each band of each leaf, or of the whole block if no leaf is to be made.
  std::vector<Portions::Portion> portions_of(const Chain& chain) const {
    const rows::Run whole{0, static_cast<std::uint32_t>(block_.rows)};
    std::vector<Portions::Portion> portions;
    for (const rows::Run run :
         std::ranges::any_of(chain, &Link::makes_leaves) ? std::span(leaves_) : std::span(&whole, 1)) {
      for (std::size_t band = 0; band < chain.size(); ++band)
        portions.push_back({run, chain[band].selection, band != 0 ? chain[band - 1].selection : nullptr});
    }
    return portions;
  }

  Result<> run(const Chain& chain, Portions source, EmitSink& sink) {
    const Commission& first = *chain[0].commission;
    TH_TRY(source.open(rows_, first.family.input().columns));
    return first.work.run(source, sink);
  }

  Result<> replay(const Chain& chain, Recording& recording) {
    const std::vector<Portions::Portion> portions = portions_of(chain);
    const auto ended = [&](std::size_t /*portion*/, std::uint32_t rows) {
      return recording.end_portion(rows), Result<>();
    };
    recording.forget_portions();
    TH_TRY(run(chain, {portions, ended}, recording));
    TH_PROBE("slices.recorded");

    const auto cut = [&](const Link& link, Recording::Roster roster, rows::Run leaf) {
      if (const Shared old = find(link, leaf)) recording.enrol(old->slice.tallies, roster);
      return recording.cut(roster, link.commission->work.cut_for(leaf.size() != 0 ? leaf.size() : block_.rows));
    };
    const auto roster_of = [&](const Link& link) {
      Recording::Roster roster;
      recording.enrol(link.commission->wanted.partial(), roster);
      if (const auto leaders = link.commission->family.leaders(partition_)) recording.enrol(*leaders, roster);
      return roster;
    };
    std::vector<Slice> slices;
    std::vector<Recording::Roster> rosters;
    for (const Link& link : chain) {
      for (std::size_t portion = slices.size(); portion < portions.size(); portion += chain.size())
        recording.add_portion(portion);
      link.commission->family.note_slice(partition_, slices.emplace_back(cut(link, roster_of(link), {})));
      rosters.push_back(link.makes_leaves ? roster_of(link) : Recording::Roster());
    }
    for (std::size_t at = 0; portions.size() > chain.size() && at < portions.size(); ++at) {
      const Link& link = chain[at % chain.size()];
      if (at % chain.size() == 0) recording.clear_sum();
      recording.add_portion(at);
      if (link.makes_leaves) keep(link, cut(link, rosters[at % chain.size()], portions[at].run), portions[at].run);
    }
    recording.clear_sum();
    for (std::size_t band = 0; band < chain.size(); ++band) keep(chain[band], std::move(slices[band]), {});
    return {};
  }

  // The way for any form. A block's slice is the sum of its leaves.
  Result<> add_up(const Chain& chain) {
    const std::vector<Portions::Portion> portions = portions_of(chain);
    const Commission& first = *chain[0].commission;
    const auto cut = [&](const Link& link, Total& total, rows::Run leaf) {
      const auto& [work, family, wanted, use, made] = *link.commission;
      return work.cut(total, family, partition_, leaf.size() != 0 ? leaf.size() : block_.rows, wanted,
                      find(link, leaf).get());
    };
    Total total(first.family.form(), first.work.budget());
    std::deque<Total> sums;
    while (portions.size() > chain.size() && sums.size() < chain.size())
      sums.emplace_back(total.form(), first.work.budget());
    const auto ended = [&](std::size_t at, std::uint32_t rows) -> Result<> {
      const std::size_t band = at % chain.size();
      const rows::Run leaf = sums.empty() ? rows::Run() : portions[at].run;
      total.count_rows(rows);
      Slice slice = cut(chain[band], total, leaf);
      if (!sums.empty()) TH_TRY(sums[band].add(slice));
      if (sums.empty() || chain[band].makes_leaves) keep(chain[band], std::move(slice), leaf);
      if (band + 1 == chain.size()) total.clear();
      return {};
    };
    TH_TRY(run(chain, {portions, ended}, total));
    for (std::size_t band = 0; band < sums.size(); ++band) keep(chain[band], cut(chain[band], sums[band], {}), {});
    return {};
  }

  SliceStore::Key key_of(const Link& link, rows::Run leaf) const {
    return SliceStore::Key::in_tree(link.commission->family.id(), partition_, block_.name, leaf);
  }

  // The slice that a new one replaces. Its keys matter only if some were wanted before.
  Shared find(const Link& link, rows::Run leaf) const {
    if (link.commission->wanted.partial().empty()) return nullptr;
    return link.commission->work.shelf().store.find(key_of(link, leaf), SliceStore::Use::in_passing);
  }

  // A leaf stays on trial until a window is cut there.
  void keep(const Link& link, Slice slice, rows::Run leaf) const {
    Commission& commission = *link.commission;
    SliceStore& store = commission.work.shelf().store;
    Kept kept{std::move(slice), block_.stamp, block_.dead};
    if (leaf.size() == 0) {
      kept.has_leaves = link.makes_leaves;
      commission.made = store.put(key_of(link, {}), std::move(kept), static_cast<double>(block_.rows), commission.use);
    } else if (kept.slice.tallies.size() > kMostLeafBytes) {
      commission.family.note_large_leaf();
    } else {
      store.put(key_of(link, leaf), std::move(kept), leaf.size(), SliceStore::Use::in_passing);
    }
  }

  const PartitionId partition_;
  const Outline::Part& block_;
  const absl::InlinedVector<rows::Run, 8> leaves_;
  BlockRows rows_;
};

}  // namespace

void make_block(PartitionId partition, const rows::TableVersion& table, const Outline& outline,
                const Outline::Part& block, std::span<Commission> commissions) {
  TH_CHECK(block.is_block());
  TH_PROBE("slices.block_made");
  if (commissions.size() > 1) TH_PROBE("slices.block_shared");
  std::map<Digest, std::vector<Commission*>> by_function;
  for (Commission& commission : commissions) by_function[commission.family.function()].push_back(&commission);
  Maker maker(partition, table, outline, block);
  for (const auto& [function, some] : by_function) maker.make(some);
}

}  // namespace th::slices
