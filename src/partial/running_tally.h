#pragma once

#include <absl/functional/function_ref.h>

#include <array>

#include "partial/ordering.h"

namespace th {

// A large tally that follows a window, at the price of the rows that enter and leave. It is a *base*, which it shares
// with the tallies that it was moved from, and a *patch* with the keys that have changed since. Those hide their rows
// of the base. Once copying patches has cost about what a new base would, the two are joined. Immutable.
//
// For example, the base {A: 5, B: 7, C: 1} takes in a row of B for 2 and loses C's only row. The patch is then {B: 9},
// and the rows of B and C are hidden.
class RunningTally {
 public:
  enum Layer : std::uint8_t { kBase, kPatch };
  static constexpr std::array kLayers{kBase, kPatch};
  using Rows = std::array<TallyRows, kLayers.size()>;  // By layer.

  // One tally of a partial. If it has `counted_windows`, the columns of each end in one that counts the key's entries,
  // which tells when a key has gone. Those are not shown.
  RunningTally(std::shared_ptr<const Tallies> partial, std::size_t position, std::size_t counted_windows = 0);

  // Both have the columns that it was made with. What is removed is here or in `added`. Fails if that may have held a
  // minimum or a maximum.
  Result<RunningTally> moved(const abi::TallyView& added, const abi::TallyView& removed) const;

  std::size_t size() const { return (*this)[kBase].size() - hidden_.size() + (*this)[kPatch].size(); }
  const abi::TallyView& operator[](Layer layer) const;
  // The rows that do not count, ascending.
  std::span<const std::uint32_t> hidden(Layer layer) const {
    return layer == kBase ? hidden_ : std::span<const std::uint32_t>();
  }
  std::uint64_t size_bytes() const;
  // A cache cannot free what a call still uses. So a very large base counts as work, once, while any of these lives.
  std::shared_ptr<const void> lease() const;

  // The keys are of its kind.
  Rows find(const abi::TallyView& keys) const;
  // Of each layer, the `count` rows that rank highest by the first column.
  Rows best(std::size_t count) const;
  void write(TallyWriter& out) const;
  void write(TallyWriter& out, const Rows& rows) const;
  // A partial of all its rows, with the columns that count.
  Result<std::shared_ptr<const Tallies>> counted() const;
  bool is_counted() const { return counted_windows_ != 0; }

  // A layer remembers the latest of each of these. `make` gives a number for each row, which depends on `source` alone.
  std::shared_ptr<const Groups> groups(Layer layer, std::span<const abi::KeyPart> parts) const;
  std::shared_ptr<const TallyRows> numbers(Layer layer, const std::shared_ptr<const void>& source,
                                           absl::FunctionRef<TallyRows()> make) const;
  // The base remembers the latest two of these. `name` says all that one depends on.
  std::shared_ptr<const void> derived_from_base(const Bytes& name,
                                                absl::FunctionRef<std::shared_ptr<const void>()> make) const;

 private:
  struct Stored;

  bool is_hidden(std::uint32_t row) const { return std::ranges::binary_search(hidden_, row); }

  std::array<std::shared_ptr<Stored>, kLayers.size()> layers_;
  TallyRows hidden_;
  std::size_t counted_windows_;
  std::uint64_t copied_keys_ = 0;  // Of all patches of this base so far.
};

// Writes the rows of two tallies that are laid out alike as one. `write` writes each.
void write_both(TallyWriter& out, absl::FunctionRef<void(TallyWriter&, RunningTally::Layer)> write);

}  // namespace th
