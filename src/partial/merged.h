#pragma once

#include <string>
#include <vector>

#include "partial/key_set.h"

namespace th {

// The running merge of tallies that are laid out alike.
class MergedTally {
 public:
  static constexpr std::uint32_t kSkip = UINT32_MAX;

  // Starts empty, with the layout of `like`.
  explicit MergedTally(const abi::TallyView& like);

  // A local top may be cut to its `keep`.
  Result<> add(const abi::TallyView& tally);

  // Fails unless the tally is laid out like the others.
  Result<> expect(const abi::TallyView& tally);
  // The two halves of add(). Between them, the row of a key that was already here may be changed to kSkip.
  Result<TallyRows> locate(const abi::TallyView& tally);
  // Makes room for a list of keys, without values. An absorb() must follow.
  TallyRows locate_keys(const abi::TallyView& list) { return keys_.insert(list); }
  Result<> absorb(const abi::TallyView& tally, std::span<const std::uint32_t> rows);

  abi::TallyHeader header() const { return {name_, key_kind_, ranking_, keep_}; }
  const KeySet& keys() const { return keys_; }
  // The first column of a ranked tally. Only a sum ranks by its cell as it is.
  std::span<const Int128> scores() const { return columns_[0].values; }
  Int128 rank(std::uint32_t row) const { return rank_of(columns_[0].header.merge, scores()[row]); }
  void count_into(Footprint& total) const;
  // The same layout, and the same keys and values in the same order.
  bool operator==(const MergedTally&) const = default;

  TallyRows all_rows() const { return first_rows(keys_.size()); }
  // The best `keep` rows, or all if it is not ranked. In no order.
  TallyRows leaders() const { return ranking_ == abi::Ranking::none ? all_rows() : best(all_rows(), keep_); }
  // Those of these rows that a reducer needs, in order of key.
  TallyRows final_rows(TallyRows rows) const;

  void write(TallyWriter& out) const;
  void write(TallyWriter& out, std::span<const std::uint32_t> rows) const;
  // Forgets all other keys, and numbers these anew.
  void retain(std::span<const std::uint32_t> rows);
  void keep_leaders();
  // Retains the keys that an ordering keeps, or becomes its census. It is untrusted.
  Result<> keep_winners(const abi::Ordering& ordering);
  // A partial of this tally alone, whose rows are its numbers.
  Result<std::shared_ptr<const Tallies>> freeze() const;

 private:
  struct Entry {
    Int128 value;
    std::int64_t index;
    bool operator==(const Entry&) const = default;
  };
  struct Column {
    abi::ColumnHeader header;
    std::vector<Int128> values;               // Dense.
    std::vector<std::vector<Entry>> entries;  // Sparse.
    bool operator==(const Column&) const = default;
  };

  bool absorb_sparse(Column& column, const abi::ColumnView& from, std::span<const std::uint32_t> rows);
  TallyRows best(TallyRows rows, std::size_t count) const;
  template <class Row>
  void write_columns(TallyWriter& out, std::size_t count, Row row) const;

  std::string name_;
  abi::KeyKind key_kind_;
  abi::Ranking ranking_;
  std::uint32_t keep_;
  KeySet keys_;
  std::vector<Column> columns_;
  std::uint64_t entries_ = 0;
  bool ranking_known_ = false;
};

// The running merge of whole partials. The first that has any tallies sets the layout.
class MergedTallies {
 public:
  Result<> add(std::span<const abi::TallyView> partial, const abi::Budget& budget);

  // The first step of add(), for a caller who merges tally by tally.
  Result<> expect(std::span<const abi::TallyView> partial);
  std::span<MergedTally> tallies() { return tallies_; }
  Footprint footprint() const;
  Result<> check(const abi::Budget& budget) const { return footprint().check(budget); }

  Bytes write_whole() const;
  // As a reducer takes it.
  Bytes write_final() const;
  // A partial of the rows that `choose` gives for each position and tally.
  template <class Choose>
  Bytes write(Choose choose) const {
    Bytes bytes;
    if (tallies_.empty()) return bytes;
    bytes.reserve(kUsualPartialBytes);
    TallyWriter out(tallies_.size(), {&bytes});
    for (std::uint32_t i = 0; i < tallies_.size(); ++i) tallies_[i].write(out, choose(i, tallies_[i]));
    return bytes;
  }

 private:
  std::vector<MergedTally> tallies_;
};

}  // namespace th
