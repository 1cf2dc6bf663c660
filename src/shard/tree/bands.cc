#include "shard/tree/bands.h"

#include "base/check.h"

namespace th::slices {
namespace {

// Each cut's family reads every new row a few times, so more than this cost more than their narrower bands save.
constexpr std::size_t kMostCuts = 32;
// A gap is judged, and its median taken, each time that it has had this many questions.
constexpr std::size_t kQuestionsForACut = 16;
// A new family costs about one read of the window, and halving a gap saves a quarter of what its bands span.
constexpr double kWindowsForACut = 4;
// The same threshold this many times in a row is no accident.
constexpr std::size_t kRepeatsForACut = 3;
// A few for each of a service's stages.
constexpr std::size_t kMostLadders = 256;

BoundFilter filter_at(BoundFilter like, abi::Compare compare, std::int64_t number) {
  like.compare = compare;
  if (auto* reals = std::get_if<std::vector<double>>(&like.values)) {
    *reals = {std::bit_cast<double>(rows::flip_float_bits(number))};
  } else {
    like.values = std::vector{number};
  }
  return like;
}

template <class Map>
void drop_stalest(Map& map) {
  map.erase(std::ranges::min_element(map, {}, [](const auto& each) { return each.second.last_asked; }));
}

}  // namespace

std::optional<std::int64_t> Bands::Ladder::cut_for(std::int64_t bar, double wanted_cuts) {
  auto cut = cuts.lower_bound(bar);
  Gap& gap = cut != cuts.end() ? cut->second : beyond;
  gap.last_asked = ++questions;
  if (cut != cuts.end() && cut->first == bar) return bar;
  if (gap.bars.empty()) gap.first_asked = questions;
  gap.bars.push_back(bar);

  const bool repeats = gap.bars.size() == kRepeatsForACut && std::ranges::count(gap.bars, bar) == kRepeatsForACut;
  if (repeats || gap.bars.size() == kQuestionsForACut) {
    std::vector<std::int64_t> bars = std::exchange(gap.bars, {});
    std::ranges::sort(bars);
    // A gap is halved once that would have paid, if it has one and a half times its share of the questions.
    const double share = static_cast<double>(bars.size()) / static_cast<double>(questions - gap.first_asked + 1);
    gap.windows_read += share * static_cast<double>(bars.size());
    const bool crowded = gap.windows_read >= kWindowsForACut && share * wanted_cuts > 1.5;
    if (cut == cuts.end() || crowded || (repeats && share * kMostCuts > 1)) {
      gap.windows_read = 0;
      TH_PROBE("slices.band_cut");
      cuts[cut == cuts.end() ? bars.back() : bars[bars.size() / 2]].last_asked = questions;
      if (cuts.size() > 2 * kMostCuts) drop_stalest(cuts);
      cut = cuts.lower_bound(bar);
    }
  }
  return cut != cuts.end() ? std::optional(cut->first) : std::nullopt;
}

std::optional<Bands::Rounded> Bands::round(const Job& job, const Question& question, double rows) {
  using enum abi::Compare;
  const auto [index, axis, passing] = question.threshold.value_or(Question::Threshold());
  const BoundFilter& asked = question.input.filters[index];
  const bool is_floor = asked.compare == ge || asked.compare == gt;
  Rounded rounded{{question.window, question.input, question.ranks}};
  BoundFilter& filter = rounded.question.input.filters[index] = filter_at(asked, is_floor ? ge : le, 0);
  Ladder& ladder = ladders_[rounded.question.name_for(job)];
  ladder.last_asked = ++questions_;
  const std::int64_t bar = is_floor ? passing.min : ~passing.max;
  const auto cut = ladder.cut_for(bar, std::min<double>(rows / sizes_.edge, kMostCuts));
  if (ladders_.size() > kMostLadders) drop_stalest(ladders_);
  if (!cut) return std::nullopt;

  const std::int64_t number = is_floor ? *cut : ~*cut;
  filter = filter_at(asked, filter.compare, number);
  rounded.question.name = rounded.question.name_for(job);
  if (*cut == bar) return rounded;
  rounded.band = {question.input, axis, is_floor ? Range{passing.min, number - 1} : Range{number + 1, passing.max}};
  rounded.band->input.filters.push_back(filter_at(asked, is_floor ? lt : gt, number));
  return rounded;
}

}  // namespace th::slices
