#include "shard/tree/block_maker.h"

#include <deque>

#include "base/check.h"
#include "base/codec.h"
#include "shard/tree/chain.h"
#include "shard/tree/recording.h"

namespace th::slices {
namespace {

// A family forgoes leaves once one is larger, as those of large whole tallies are.
constexpr std::size_t kMostLeafBytes = 16_KiB;
// This many chains usually have as many rows as their block.
constexpr std::size_t kChainsWithAllRows = 3;

// What a slice is of.
struct Piece {
  std::uint64_t rows() const { return leaf.size() != 0 ? leaf.size() : part->rows; }

  const Outline::Part* part;
  rows::Run leaf;
};

struct Link {
  Commission* commission;
  std::uint32_t band;
  bool makes_pieces = false;
};

// The families of one function in one Chain, by their bands.
struct Strand {
  std::size_t chain;
  std::span<const Link> links;
};

class Maker {
 public:
  Maker(PartitionId partition, const rows::TableVersion& table, const Outline& outline, const Outline::Part& part)
      : partition_(partition), shape_(*table.layout->shape), whole_{&part}, leaves_(outline.leaves(part)) {
    for (const Outline::Part* block : outline.blocks_of(part)) {
      blocks_.emplace_back(table.layout->segments[block->segment], shape_, blocks_.size() + 1);
      if (block != &part) pieces_.push_back({block});
    }
  }

  void make(std::span<Commission> commissions) {
    absl::flat_hash_map<Bytes, std::size_t> places;
    std::vector<const Chain::Filters*> lists;
    std::vector<std::vector<Link>> links_by_list;
    bool makes_pieces = false;
    for (Commission& commission : commissions) {
      Family& family = commission.family;
      const Chain::Filters& filters = family.input().filters;
      if (!std::ranges::all_of(filters,
                               [&](const auto& each) { return shape_.position_of(each.column).has_value(); })) {
        commission.made = fail(Code::unavailable, "table_pending", "the partition lacks a column");
        continue;
      }
      const auto [place, is_new] = places.try_emplace(encode(filters), lists.size());
      if (is_new) lists.push_back(&filters), links_by_list.emplace_back();
      const bool is_finer = whole_.part->is_block() ? !leaves_.empty() && family.wants_leaves()
                                                    : !whole_.part->is_atom(family.grain().rows());
      links_by_list[place->second].push_back({&commission, 0, is_finer});
      makes_pieces = makes_pieces || is_finer;
    }
    if (!makes_pieces) leaves_.clear();
    for (const rows::Run leaf : leaves_) pieces_.push_back({whole_.part, leaf});

    chains_ = Chain::of(lists, shape_);
    sorted_.resize(chains_.size());
    std::map<Digest, std::map<std::size_t, std::vector<Link>>> by_function;
    for (std::size_t chain = 0; chain < chains_.size(); ++chain) {
      for (std::uint32_t band = 0; band < chains_[chain].links().size(); ++band) {
        for (const Link& link : links_by_list[chains_[chain].links()[band]])
          by_function[link.commission->family.function()][chain].emplace_back(link).band = band;
      }
    }
    for (const auto& [function, strands] : by_function) make(strands);
  }

 private:
  // They have one function.
  void make(const std::map<std::size_t, std::vector<Link>>& strands) {
    const Commission& any = *strands.begin()->second[0].commission;
    std::optional<Recording> recording;
    const auto start = [&]() -> Recording& { return recording.emplace(any.family.form(), any.work.budget()); };
    const bool suits = Recording::suits(any.family.form());
    const bool wants_all_rows = std::ranges::any_of(
        strands, [](const auto& strand) { return strand.second.back().commission->family.input().filters.empty(); });
    const bool by_row =
        suits && strands.size() > (wants_all_rows ? 1 : kChainsWithAllRows) && record_by_row(any, start());
    if (suits && !by_row) start();
    for (const auto& [chain, links] : strands) {
      if (recording && replay({chain, links}, *recording, by_row)) continue;
      recording.reset();
      const Result<> added = add_up({chain, links});
      // One that fails for its rows or its caps must not take the others along.
      for (const Link& link : added ? std::span<const Link>() : links) {
        if (const Result<> alone = links.size() > 1 ? add_up({chain, {&link, 1}}) : added; !alone)
          link.commission->made = std::unexpected(alone.error());
      }
    }
  }

  // Dead rows too, which no portion lists.
  bool record_by_row(const Commission& any, Recording& recording) {
    recording.record_by_row();
    const auto ended = [](std::uint32_t /*rows*/) { return Result<>(); };
    for (BlockRows& block : blocks_) {
      Portions source(block.rows(), ended);
      if (!source.open(block, any.family.input().columns) || !any.work.run(source, recording)) return false;
    }
    return recording.has_rows(whole_.rows());
  }

  // A *portion* for each link in each leaf, or in the block if it has none: the rows that the link before lacks.
  Result<std::vector<Portions::Portion>> portions_of(const Strand& strand, std::size_t block) {
    std::vector<Chain::Sorted>& sorted = sorted_[strand.chain];
    const rows::Run all{0, blocks_[block].rows()};
    const auto runs = leaves_.empty() ? std::span(&all, 1) : std::span<const rows::Run>(leaves_);
    if (sorted.size() == block) sorted.push_back(TH_TRY(chains_[strand.chain].sort(blocks_[block], runs)));
    std::vector<Portions::Portion> portions;
    for (std::size_t run = 0; run < runs.size(); ++run) {
      for (std::uint32_t from = 0; const Link& link : strand.links)
        portions.push_back(sorted[block].of(run, {std::exchange(from, link.band + 1), link.band + 1}));
    }
    return portions;
  }

  Result<> run(const Strand& strand, EmitSink& sink, absl::FunctionRef<Result<>(std::size_t, std::uint32_t)> ended) {
    const Commission& first = *strand.links[0].commission;
    std::size_t ended_portions = 0;
    const auto count = [&](std::uint32_t rows) { return ended(ended_portions++, rows); };
    for (std::size_t at = 0; at < blocks_.size(); ++at) {
      const std::vector<Portions::Portion> portions = TH_TRY(portions_of(strand, at));
      Portions source(portions, count);
      TH_TRY(source.open(blocks_[at], first.family.input().columns));
      TH_TRY(first.work.run(source, sink));
    }
    return {};
  }

  Result<> record(const Strand& strand, Recording& recording, bool by_row) {
    recording.forget_portions();
    const auto ended = [&](std::size_t /*portion*/, std::uint32_t rows) {
      return recording.end_portion(rows), Result<>();
    };
    if (!by_row) return run(strand, recording, ended);
    TH_PROBE("slices.recorded_by_row");
    for (std::size_t at = 0, first = 0; at < blocks_.size(); first += blocks_[at++].rows()) {
      for (const Portions::Portion portion : TH_TRY(portions_of(strand, at))) recording.list_portion(portion, first);
    }
    return {};
  }

  Result<> replay(const Strand& strand, Recording& recording, bool by_row) {
    const std::span links = strand.links;
    const std::size_t portions = links.size() * std::max<std::size_t>(pieces_.size(), 1);
    TH_TRY(record(strand, recording, by_row));
    TH_PROBE("slices.recorded");

    const auto cut = [&](const Link& link, Recording::Roster roster, const Piece& piece) {
      if (const Shared old = find(link, piece)) recording.enrol(old->slice.tallies, roster);
      return recording.cut(roster, link.commission->work.cut_for(link.commission->family, piece.rows()));
    };
    const auto roster_of = [&](const Link& link) {
      Recording::Roster roster;
      recording.enrol(link.commission->wanted.partial(), roster);
      if (const auto leaders = link.commission->family.leaders(partition_)) recording.enrol(*leaders, roster);
      return roster;
    };
    std::vector<Slice> slices;
    std::vector<Recording::Roster> rosters;
    std::size_t finer_links = 0;  // The later ones make no pieces.
    for (const Link& link : links) {
      for (std::size_t portion = slices.size(); portion < portions; portion += links.size())
        recording.add_portion(portion);
      link.commission->family.note_slice(partition_, slices.emplace_back(cut(link, roster_of(link), whole_)));
      rosters.push_back(link.makes_pieces ? roster_of(link) : Recording::Roster());
      if (link.makes_pieces) finer_links = slices.size();
    }
    for (std::size_t piece = 0; finer_links > 0 && piece < pieces_.size(); ++piece) {
      recording.clear_sum();
      for (std::size_t at = 0; at < finer_links; ++at) {
        recording.add_portion(piece * links.size() + at);
        if (links[at].makes_pieces) keep(links[at], cut(links[at], rosters[at], pieces_[piece]), pieces_[piece]);
      }
    }
    recording.clear_sum();
    for (std::size_t at = 0; at < links.size(); ++at) keep(links[at], std::move(slices[at]), whole_);
    return {};
  }

  // The way for any form. The part's slice is the sum of those of its pieces.
  Result<> add_up(const Strand& strand) {
    const std::span links = strand.links;
    const Commission& first = *links[0].commission;
    const auto cut = [&](const Link& link, Total& total, const Piece& piece) {
      const auto& [work, family, wanted, use, made] = *link.commission;
      return work.cut(total, family, partition_, piece.rows(), wanted, find(link, piece).get());
    };
    Total total(first.family.form(), first.work.budget());
    std::deque<Total> sums;
    while (!pieces_.empty() && sums.size() < links.size()) sums.emplace_back(total.form(), first.work.budget());
    TH_TRY(run(strand, total, [&](std::size_t portion, std::uint32_t rows) -> Result<> {
      const std::size_t at = portion % links.size();
      const Piece& piece = sums.empty() ? whole_ : pieces_[portion / links.size()];
      total.count_rows(rows);
      Slice slice = cut(links[at], total, piece);
      if (!sums.empty()) TH_TRY(sums[at].add(slice));
      if (sums.empty() || links[at].makes_pieces) keep(links[at], std::move(slice), piece);
      if (at + 1 == links.size()) total.clear();
      return {};
    }));
    for (std::size_t at = 0; at < sums.size(); ++at) keep(links[at], cut(links[at], sums[at], whole_), whole_);
    return {};
  }

  SliceStore::Key key_of(const Link& link, const Piece& piece) const {
    return SliceStore::Key::in_tree(link.commission->family.id(), partition_, piece.part->name, piece.leaf);
  }

  // The slice that a new one replaces. Its keys matter only if some were wanted before.
  Shared find(const Link& link, const Piece& piece) const {
    if (link.commission->wanted.partial().empty()) return nullptr;
    return link.commission->work.shelf().store.find(key_of(link, piece), SliceStore::Use::in_passing);
  }

  // A leaf stays on trial until a window is cut there.
  void keep(const Link& link, Slice slice, const Piece& piece) const {
    Commission& commission = *link.commission;
    SliceStore& store = commission.work.shelf().store;
    Kept kept{std::move(slice), piece.part->stamp, piece.part->dead};
    const auto rows = static_cast<double>(piece.rows());
    if (&piece == &whole_) {
      kept.has_leaves = link.makes_pieces && !leaves_.empty();
      kept.is_coarse = !piece.part->is_block();
      commission.made = store.put(key_of(link, piece), std::move(kept), rows, commission.use);
    } else if (leaves_.empty()) {
      store.put(key_of(link, piece), std::move(kept), rows, commission.use);
    } else if (kept.slice.tallies.size() > kMostLeafBytes) {
      commission.family.note_large_leaf();
    } else {
      store.put(key_of(link, piece), std::move(kept), rows, SliceStore::Use::in_passing);
    }
  }

  const PartitionId partition_;
  const rows::Shape& shape_;
  const Piece whole_;
  absl::InlinedVector<rows::Run, 8> leaves_;  // None unless some family wants them.
  std::vector<Piece> pieces_;
  std::deque<BlockRows> blocks_;
  std::vector<Chain> chains_;
  std::vector<std::vector<Chain::Sorted>> sorted_;  // By chain and block, as far as some function has come.
};

}  // namespace

void make_part(PartitionId partition, const rows::TableVersion& table, const Outline& outline,
               const Outline::Part& part, std::span<Commission> commissions) {
  TH_CHECK(part.level <= 1);
  TH_PROBE("slices.block_made");
  if (commissions.size() > 1) TH_PROBE("slices.block_shared");
  if (!part.is_block()) TH_PROBE("slices.group_shared");
  Maker(partition, table, outline, part).make(commissions);
}

}  // namespace th::slices
