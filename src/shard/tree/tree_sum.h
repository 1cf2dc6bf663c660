#pragma once

#include "shard/tree/block_maker.h"

namespace th::slices {

// One family's tree over one version of one partition. It takes the slices that there are, brings them to the version's
// dead rows, and makes and keeps those that are missing. One thread, for one turn.
class TreeSum {
 public:
  using Part = Outline::Part;

  // All outlive it.
  TreeSum(Work& work, Family& family, PartitionId partition, const rows::TableVersion& table, const Wanted& wanted);

  // About how many rows add() would read to make slices. It first looks into the family's file, if that may help.
  double missing_rows(Range window);
  // Those of the blocks at the window's edges that lack their slices, and that the Builder is on its way to.
  double coming_rows(Range window) const;
  // From now on, add() may take a leaf that lies mostly inside the window, and remove its other rows.
  void allow_subtracting() { subtracts_ = true; }
  void allow_ladders() { takes_ladders_ = true; }
  // Has the disk begin on what add() will read, so that the edges of all partitions wait for it together.
  Result<> will_add(Range window, Using slices) const;
  Result<> add(Range window, Using slices, Terms& terms);

  // Whether add() has cut a block whose Ladder it would have liked. The second makes those.
  bool lacks_ladders() const { return lacks_ladders_; }
  Result<> make_ladders(Range window);

  // No call needs its blocks yet, so it leaves those on trial that can be read from the disk.
  void work_ahead() { is_ahead_ = true; }
  // For a caller who goes step by step. The newest part inside the window that lacks its slice, though all its children
  // have theirs. Null if there is none.
  const Part* next_missing(Range window);
  bool needs_all_rows(const Part& part) const;
  // The largest that lies inside the window, and around the part.
  const Part& atom_around(const Part& part, Range window) const;
  Result<Shared> slice_of(const Part& part);

  // Whether a block was made before its family wanted leaves, or it or a leaf is neither in memory nor in its family's
  // file.
  bool is_incomplete(const Part& part) const;
  std::span<const Part> parts() const { return outline_->parts(); }
  // For some trees of one version, in their order.
  static std::vector<Commission> make_part(const Part& part, std::span<TreeSum* const> trees);

 private:
  SliceStore::Key key_of(const Part& part, rows::Run leaf = {}) const;
  // In memory, or else on the disk.
  Shared find(const Part& part, rows::Run leaf = {}) const;
  SliceStore::Use use_of(const Part& part) const;
  Outline::Cover cover_of(Range window) const;
  Reading reading_of(const Part& block, rows::Run run) const;
  bool serves(const Shared& kept, const Part& part) const;
  bool can_patch(const Shared& kept, const Part& part) const;
  bool is_at_hand(const Part& part) const;
  bool is_in_a_made_atom(const Part& part) const;
  bool has_any_within(const Part& group) const;
  double missing_rows(const Part& part) const;
  const Part* next_missing(const Part& part) const;
  bool load();
  Result<> add_whole(const Part& part, Terms& terms);
  Result<> add_part(const Part& part, Terms& terms);
  Result<> add_cut_atom(const Part& atom, Range window, Using slices, Terms& terms);
  Result<rows::Run> rows_within(const Part& block, Range window) const;
  Result<> add_edge(const Part& block, Range window, Using slices, Terms& terms);
  SliceStore::Key ladder_key(const Part& block) const;
  bool add_by_ladder(const Part& block, rows::Run run, Terms& terms);
  void add_rows(const Part& block, rows::Run run, Terms& terms) const;
  void add_beside(const Part& block, rows::Run sliced, rows::Run run, Terms& terms) const;
  Result<Shared> slice_of(const SliceStore::Key& key, const Shared& old, const Part& part, rows::Run run);
  Result<Shared> packed_slice_of(const Shared& old, const Part& part);
  Result<> add_within(const Part& part, Terms& terms);
  Terms changes_since(const Shared& old, const Part& part, rows::Run run) const;
  Shared keep(const SliceStore::Key& key, const Part& part, std::uint64_t rows, Total& total);

  Work& work_;
  Shelf& shelf_;
  Family& family_;
  const PartitionId partition_;
  const rows::TableVersion& table_;
  const Wanted& wanted_;
  const SliceStore::Use use_ = use_by(family_);
  const std::shared_ptr<const Outline> outline_;
  const double grain_rows_ = family_.grain().rows();
  bool subtracts_ = false;
  bool is_ahead_ = false;
  bool takes_ladders_ = false;
  bool lacks_ladders_ = false;
};

}  // namespace th::slices
