#pragma once

#include <map>

#include "shard/tree/family.h"
#include "shard/tree/grid.h"

namespace th::slices {

// The rows that pass a question's threshold but not that of the family which answers it.
struct Band {
  ScanSpec input;
  std::uint32_t axis = 0;  // The position of the threshold's column.
  rows::Range values;
};

// Rounds thresholds that seldom repeat to a few stricter ones, the *cuts*, so that their questions share families.
//
// The cuts are quantiles of the thresholds that were asked. With 30 cuts, each band gets a 30th of the questions, and
// so a question reads at most a 30th of its window on average, however the rows' values lie. For example, with cuts at
// 500 and 800, "amount >= 650" is the family "amount >= 800" and the band from 650 to 799. Loop thread only.
class Bands {
 public:
  struct Rounded {
    Question question;
    std::optional<Band> band;  // Nothing if the threshold is a cut.
  };

  explicit Bands(const Sizes& sizes) : sizes_(sizes) {}

  // The question has a threshold, and its window about this many rows. Nothing while no cut is strict enough.
  std::optional<Rounded> round(const Job& job, const Question& question, double rows);

 private:
  // What lies between one cut and the next laxer one. Higher bars are stricter.
  struct Gap {
    std::vector<std::int64_t> bars;  // Those asked for lately.
    double windows_read = 0;         // About, in its bands.
    std::uint64_t first_asked = 0;   // Like the next, by the count of the ladder's questions.
    std::uint64_t last_asked = 0;
  };
  // For the questions that differ only in their window and their threshold.
  struct Ladder {
    std::optional<std::int64_t> cut_for(std::int64_t bar, double wanted_cuts);

    std::map<std::int64_t, Gap> cuts;
    Gap beyond;
    std::uint64_t questions = 0;
    std::uint64_t last_asked = 0;  // By the count of all questions.
  };

  const Sizes sizes_;
  std::map<Bytes, Ladder> ladders_;
  std::uint64_t questions_ = 0;
};

}  // namespace th::slices
