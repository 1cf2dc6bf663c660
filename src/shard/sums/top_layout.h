#pragma once

#include <map>
#include <memory>
#include <numeric>

#include "base/ids.h"
#include "partial/watch_list.h"

namespace th::sums {

// One edition of what the records of a function hold for its tops. Immutable, and safe from any thread.
class TopLayout {
 public:
  // As it travels with the menu.
  struct Listed {
    std::uint32_t tally = 0;
    std::uint32_t first_measure = 0;  // Among those of all the stage's tallies.
    std::uint32_t measures = 1;       // All are dense sums, and the first is the score.
    bool is_local = false;
    std::uint32_t bucket_bits = 0;
    Bytes keys;
    std::uint32_t keep = 0;  // The longest top for which it was chosen.

    bool operator==(const Listed&) const = default;
  };
  using Edition = std::vector<Listed>;  // In order of their tallies. A ranked tally that has no list is summed whole.

  // Its cells are the watched keys' for the first measure, the buckets, and then the watched keys' for each other.
  struct Top {
    std::uint32_t tally;
    std::uint32_t first_measure;
    std::uint32_t measures;
    bool is_local;
    std::size_t first_cell;
    WatchList list;
    std::uint32_t keep;

    std::size_t cell_of(std::uint32_t measure) const {
      return first_cell + (measure == 0 ? 0 : std::size_t{measure} * list.size() + list.buckets());
    }
    std::size_t first_bucket() const { return first_cell + list.size(); }
  };

  static constexpr std::size_t kMostCells = 1 << 17;

  static Result<std::shared_ptr<const TopLayout>> make(const Edition& edition);

  // Zero if it has no top.
  std::uint64_t edition() const { return edition_; }
  bool has(std::size_t tally) const { return std::ranges::find(tops_, tally, &Top::tally) != tops_.end(); }
  std::span<const Top> tops() const { return tops_; }
  std::size_t cells() const { return cells_; }
  // Whether a stage with so many tallies has some tops, and nothing else.
  bool has_all_tallies(std::size_t tallies) const { return cells_ > 0 && tops_.size() == tallies; }
  std::size_t measures() const {
    return std::transform_reduce(tops_.begin(), tops_.end(), std::size_t{0}, std::plus(), std::mem_fn(&Top::measures));
  }

 private:
  std::uint64_t edition_ = 0;
  std::vector<Top> tops_;
  std::size_t cells_ = 0;
};

// Watched::lists encodes a vector of these. The first is the function's common list. A filter under which other keys
// lead has one of its own.
struct WatchedList {
  Digest filters{};                          // As in SumsKey. Zero for the common one.
  Epoch audited;                             // As in Watched.
  std::vector<TopLayout::Edition> editions;  // Newest first.
};

using Layouts = std::vector<std::shared_ptr<const TopLayout>>;
// By their filters. It fails unless each has an edition, and one is the common list.
Result<std::map<Digest, Layouts>> read_layouts(std::string_view watched);

}  // namespace th::sums
