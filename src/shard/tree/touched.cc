#include "shard/tree/touched.h"

#include "base/check.h"
#include "partial/splice.h"

namespace th::slices {
namespace {

std::vector<abi::TallyView> tallies_of(const Slice& slice) {
  std::vector<abi::TallyView> tallies;
  TH_CHECK(!slice.abridged() && read_tallies(slice.tallies, tallies));
  return tallies;
}

}  // namespace

Touched::Touched(const Slice& whole, const Slice& some) : whole_(whole), tallies_(tallies_of(whole)) {
  const std::vector<abi::TallyView> changes = tallies_of(some);
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    KeySet keys(tallies_[at].header.key_kind);
    keys.insert(changes[at]);
    rows_.push_back(keys.find(tallies_[at]).rows);
  }
}

Slice Touched::before() const {
  const auto rows_of = [this](const abi::TallyView& tally) -> auto& { return rows_[&tally - tallies_.data()]; };
  return {.tallies = rewrite(tallies_, rows_of), .rows = whole_.rows};
}

Slice Touched::replaced_by(const Slice& after) const {
  const std::vector<abi::TallyView> changed = tallies_of(after);
  Slice slice{.rows = after.rows};
  slice.tallies.reserve(whole_.tallies.size() + 2 * after.tallies.size());
  TallyWriter out(tallies_.size(), {&slice.tallies});
  for (std::size_t at = 0; at < tallies_.size(); ++at) write_spliced(out, tallies_[at], rows_[at], changed[at]);
  return slice;
}

}  // namespace th::slices
