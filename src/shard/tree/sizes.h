#pragma once

#include <algorithm>

#include "base/limits.h"

namespace th::slices {

// Every size in rows that slicing goes by. Nearly all follow from Limits::slice_rows, which tests shrink; the comments
// give the values at its default. Reading a row takes 2 to 10 ns, and adding a slice to a sum 1 to 3 µs.
struct Sizes {
  explicit Sizes(const Limits& limits)
      : leaf(limits.slice_rows), cached(static_cast<double>(limits.row_cache_bytes) / 32) {}

  // However small the slices are, fewer rows than this are not worth a run of the function of their own.
  static constexpr double kRowsLikeAnInvocation = 16;

  // 262,144. A slice with more is made from its children. A partition's year then has some thousands of slices.
  double leaf;
  // 33 million. The columns that are read of a table with more would not fit half of the row cache.
  double cached;
  // 32,768. With this many, rows repeat their keys enough to be worth a tally, and a window is worth keeping ready.
  double many = leaf / 8;
  // 131,072. A host's slice with fewer is made only where windows keep being cut, as it costs a visit to each
  // partition.
  double made_at_first_sight = leaf / 2;
  // 16,384. Making a slice of up to this many takes no longer than handing it to another task.
  double small = leaf / 16;
  // 8,192. A function that lists its rows gets about this many at a time, which stay in the CPU's cache.
  double step = leaf / 32;
  // 32,768. Families that make a leaf together take this many rows in turn, which stay in the CPU's second cache.
  double shared = std::max(leaf / 8, kRowsLikeAnInvocation);
  // 4,096. With fewer rows that match, tops stay whole (see Rosters).
  double abridged = leaf / 64;
  // 1,024. An edge of up to this many costs about as much as the invocation that reads it.
  double edge = leaf / 256;
  // 256. A slice that lacks fewer new rows is not patched, which costs about as much as reading them twenty times.
  double newer = edge / 4;
  // About a million: what one task reads before it gives way to other calls, 5 ms or so.
  double turn = leaf * 4;
  // 8 million. A slice that cannot be made from children is not made beyond this, to stay within a function's CPU cap.
  double largest_leaf = leaf * 32;
  // 2. A slice is worth keeping if it takes at most this many bytes for each row that it saves reading.
  double bytes_for_a_row = 2 * Limits().slice_rows / leaf;
  // Up to this many rows are read from pages. More are worth a visit to each partition, which costs about as much as an
  // edge.
  double paged(std::size_t partitions) const { return std::max(small, edge * static_cast<double>(partitions)); }
  // The most in a page: enough to pay for those visits, and at most 65,536, which take 2 ms to sort.
  double page(std::size_t partitions) const { return std::min(2 * paged(partitions), leaf / 4); }
  // 2,048. See Rosters. With half as many, a top of accounts under Zipf 0.8 failed to prove itself over weeks.
  std::uint32_t buckets = std::max(static_cast<std::uint32_t>(2 * edge), 1U);
};

}  // namespace th::slices
