#include "shard/sums/maker.h"

#include <list>
#include <map>
#include <set>

#include "base/check.h"
#include "base/ensure.h"
#include "base/limits.h"
#include "base/memory_account.h"
#include "base/planted.h"
#include "rows/block/block_cache.h"
#include "shard/run/block_rows.h"
#include "shard/sums/large_maker.h"
#include "shard/sums/placed_pass.h"

namespace th::sums {
namespace {

constexpr const char* kLongerSteps = "longer_steps";
// To pick a row out of a column's frames takes as long as to decode so many, and to walk the frames takes as long as to
// pick that part of the rows.
constexpr std::uint32_t kFewRowsOneIn = 3;
constexpr std::uint32_t kPickingCostsOneIn = 32;

std::uint64_t seed_of(std::uint64_t family, std::uint64_t node) { return rows::mix_key(family, node); }

// Whether the same rows would meet it again.
bool is_lasting(const Error& error) {
  return (error.code == Code::budget || error.code == Code::failed) && error.reason != kNoMemory;
}

std::size_t most_cells(const Limits& limits, const Recipe& recipe) {
  return LargeSums::suits(recipe.stage(), recipe.layout) ? LargeSums::most_usual_cells(limits) : Cells::kMostStored;
}

bool needs_large(const Recipe& recipe, const Result<std::uint8_t>& added) {
  return !added && added.error().reason == "keys" && !recipe.is_large &&
         LargeSums::suits(recipe.stage(), recipe.layout);
}

// Collects what the series of one node come to.
class Collector {
 public:
  SeriesWriter& writer() { return writer_; }

  void note_slow(const Digest& function) { made_.slow.push_back(function); }
  void note_large(std::uint64_t family) { made_.large.push_back(family); }
  // After each try to add a series to the writer.
  Result<> note(std::uint64_t family, const Result<std::uint8_t>& step_shift) {
    if (!step_shift && !is_lasting(step_shift.error())) return std::unexpected(step_shift.error());
    made_.places.emplace_back(family,
                              step_shift ? std::optional(SeriesPlace{.step_shift = *step_shift}) : std::nullopt);
    return {};
  }

  Result<Made> finish() && {
    std::vector<SeriesPlace> places;
    made_.bytes = TH_TRY(std::move(writer_).finish(places));
    for (auto next = places.begin(); auto& [family, place] : made_.places) {
      if (!place) continue;
      next->step_shift = place->step_shift;
      place = *next++;
    }
    return std::move(made_);
  }

 private:
  SeriesWriter writer_;
  Made made_;
};

// The recipes that share their cells, as they have one function and one layout.
std::vector<std::vector<Recipe>> by_function(std::span<const Recipe> recipes) {
  std::map<std::pair<Digest, std::uint64_t>, std::vector<Recipe>> groups;
  for (const Recipe& recipe : recipes) groups[{recipe.function(), recipe.edition()}].push_back(recipe);
  std::vector<std::vector<Recipe>> all;
  for (auto& [function, alike] : groups) all.push_back(std::move(alike));
  return all;
}

// Into empty totals.
Result<> read_totals(SeriesReader& reader, const Cells& cells, const Series& series, rows::Run members,
                     const PeakTable& peaks, Totals& totals) {
  totals.rows = TH_TRY(reader.add(series, members, 1, totals.sums, totals.tops ? &*totals.tops : nullptr));
  totals.peaks.resize(cells.peaks(), kNoPeak);
  peaks.raise(members, totals.peaks);
  return {};
}

// One function's pass over a block, filter by filter from the narrowest. A filter that passes all the rows of an
// earlier one starts from its steps, so that of `amount >= 500` reads only the rows below 800 if that is a filter too.
class FunctionPass final : EmitSink {
 public:
  FunctionPass(const Limits& limits, BlockRows& block, rows::OpenFiles& files, const Recipe& any)
      : limits_(limits),
        block_(block),
        files_(files),
        layout_(any.layout),
        most_cells_(most_cells(limits, any)),
        cells_(cells_for(any.stage(), any.layout)) {}

  // Returns the shift of its steps.
  Result<std::uint8_t> make(const Wanted& family, SeriesWriter& writer) {
    Result<> added;
    do {
      made_ = {.mask = family.mask, .shift = shift_for(family.recipe)};
      added = add_rows(family.recipe, family.base);
      if (Totals unwanted(nullptr); !added) cells_.drain(1, unwanted.sums, unwanted.peaks);
    } while (!added && added.error().reason == kLongerSteps);
    TH_TRY(added);
    TH_TRY(writer.add(family.seed, cells_, made_.steps, layout_, /*fine=*/false));
    if (bases_.size() == kMostBases) bases_.pop_back();
    return bases_.emplace_front(std::move(made_)).shift;
  }

 private:
  struct Steps {
    const RowMask* mask = nullptr;
    std::uint8_t shift = 0;
    std::vector<Totals> steps;
  };

  std::uint8_t shift_for(const Recipe& recipe) const {
    return step_shift_for(limits_, recipe, block_.rows(), cells_.size());
  }

  // Returns the rows that are left.
  Result<std::vector<std::uint32_t>> start_from_a_base(const Recipe& recipe, const StoredBase& stored) {
    Totals empty(layout_);
    if (layout_ != nullptr && layout_->cells() > 0) {
      const std::uint32_t matched = rows::count_mask(block_.rows(), made_.mask->data());
      empty.extract.emplace(*layout_, extract_for(limits_, recipe, matched, block_.rows()));
    }
    made_.steps.assign(((block_.rows() - 1) >> made_.shift) + 1, empty);
    const auto base = std::ranges::find_if(
        bases_, [&](const Steps& each) { return each.shift <= made_.shift && is_subset(*each.mask, *made_.mask); });
    const RowMask* summed = base != bases_.end() ? base->mask : nullptr;
    if (stored.mask != nullptr && (summed == nullptr || is_subset(*summed, *stored.mask))) {
      TH_PROBE("sums.started_from_stored");
      TH_ENSURE(made_.steps.size() == 1, "only a series without steps starts from a stretch's");
      SeriesReader reader(cells_, files_, nullptr);
      Bytes buffer;
      const PeakTable peaks = TH_TRY(reader.peaks(*stored.series, buffer));
      TH_TRY(read_totals(reader, cells_, *stored.series, {stored.member, stored.member + 1}, peaks, made_.steps[0]));
      summed = stored.mask;
    } else {
      for (std::size_t step = 0; summed != nullptr && step < base->steps.size(); ++step)
        TH_TRY(made_.steps[step >> (made_.shift - base->shift)].add(base->steps[step]));
    }
    has_base_ = summed != nullptr;
    if (!has_base_) return block_.list(*made_.mask);
    RowMask rest(made_.mask->size());
    std::ranges::transform(*made_.mask, *summed, rest.begin(), std::bit_xor());
    return block_.list(rest);
  }

  Result<> add_rows(const Recipe& recipe, const StoredBase& stored) {
    const std::vector<std::uint32_t> rows = TH_TRY(start_from_a_base(recipe, stored));
    if (rows.empty() || (planted(PlantedFault::wrong_sum) && rows.size() % 7 == 0)) return {};
    absl::InlinedVector<Portions::Portion, 8> portions;
    for (auto begin = rows.begin(); portions.size() < made_.steps.size(); begin += std::ssize(portions.back()))
      portions.emplace_back(begin, std::lower_bound(begin, rows.end(), (portions.size() + 1) << made_.shift));
    step_ = made_.steps.begin();
    const auto end_step = [&](std::uint32_t matched) -> Result<> {
      step_->rows += matched;
      cells_.drain(1, step_->sums, step_->peaks);
      const double share =
          static_cast<double>(step_ - made_.steps.begin() + 1) / static_cast<double>(made_.steps.size());
      if (step_->extract && !has_base_) step_->extract->keep_pace(share);
      ++step_;
      if (shift_for(recipe) > made_.shift) return fail(Code::budget, kLongerSteps, "the records have grown");
      return {};
    };
    Portions source(portions, end_step);
    const Job& job = recipe.job();
    TH_TRY(source.open(block_, job.inputs[0]));
    const Allowance allowance = recipe.allowance(limits_, block_.rows());
    TH_TRY(recipe.family->program->run_shaped(job.stage, job.args, source, *this, allowance));
    TH_ENSURE(step_ == made_.steps.end(), "the function took all the steps of a block");
    return {};
  }

  Result<> add(const Emitted& emitted) override {
    TH_ENSURE(step_ != made_.steps.end(), "a function emits only for the rows that it was given");
    TH_TRY(cells_.add(emitted));
    if (cells_.size() > most_cells_) return fail(Code::budget, "keys", "the tallies are too large");
    if (!step_->tops) return {};
    return step_->tops->add(emitted, 1, &known_slots_, step_->extract ? &*step_->extract : nullptr);
  }
  bool takes_pairs() const override { return true; }

  const Limits& limits_;
  BlockRows& block_;
  rows::OpenFiles& files_;
  const TopLayout* const layout_;
  const std::size_t most_cells_;
  Cells cells_;
  KnownSlots known_slots_;
  std::list<Steps> bases_;  // The widest first.
  Steps made_;
  bool has_base_ = false;
  std::vector<Totals>::iterator step_;
};

const Series* replaced_series(const Above& node, const Recipe& recipe) {
  const Series* const old = node.replaced != nullptr ? node.replaced->usable(recipe.id) : nullptr;
  return old != nullptr && !old->place.is_large ? old : nullptr;
}

Result<std::uint8_t> add_large(const Limits& limits, const Above& stretch, const Recipe& recipe, SeriesWriter& writer) {
  std::vector<rows::Segment> blocks;
  for (std::size_t member = 0; member < stretch.names.size(); ++member) {
    const rows::Segment* const found = stretch.block_of(member);
    TH_ENSURE(found != nullptr, "a stretch is of its layout's blocks");
    blocks.push_back({.block = found->block, .rows = found->rows, .order = found->order});
  }
  return make_large(limits, blocks, stretch.layout->shape, recipe, seed_of(recipe.id, stretch.name), writer);
}

Result<std::uint8_t> add_up(const Above& node, const Recipe& recipe, std::size_t most_cells, rows::OpenFiles& files,
                            SeriesWriter& writer) {
  Cells cells = cells_for(recipe.stage(), recipe.layout);
  SeriesReader reader(cells, files, nullptr);
  std::vector<Totals> totals;
  totals.reserve(node.names.size());
  const auto take = [&](const Series& series, rows::Run members, const PeakTable& peaks) -> Result<> {
    TH_TRY(read_totals(reader, cells, series, members, peaks, totals.emplace_back(recipe.layout)));
    if (cells.size() > most_cells) return fail(Code::budget, "keys", "the tallies are too large");
    return {};
  };
  const Series* const old = replaced_series(node, recipe);
  Bytes old_buffer;
  const PeakTable old_peaks = old != nullptr ? TH_TRY(reader.peaks(*old, old_buffer)) : PeakTable({}, {});
  Bytes buffer;
  for (std::size_t member = 0; member < node.names.size(); ++member) {
    if (const auto place = node.place_in_replaced(member, recipe.id)) {
      TH_TRY(take(*old, {*place, *place + 1}, old_peaks));
      continue;
    }
    const Series* const series = node.series_of(member, recipe.id);
    if (series != nullptr && series->place.is_large) return fail(Code::budget, "keys", "the tallies are too large");
    if (series == nullptr || !series->file) return fail(Code::failed, "no_sums", "a member has no sums");
    TH_TRY(take(*series, {0, series->place.members}, TH_TRY(reader.peaks(*series, buffer))));
  }
  if (recipe.layout != nullptr) {
    std::vector<TopCells*> tops;
    for (Totals& each : totals) tops.push_back(&*each.tops);
    TH_TRY(TopCells::round_up_buckets(tops));
  }
  TH_TRY(writer.add(seed_of(recipe.id, node.name), cells, totals, recipe.layout, /*fine=*/true));
  return 0;
}

}  // namespace

const Series* Above::series_of(std::size_t member, std::uint64_t family) const {
  for (const Node* node : {members[member], passing.empty() ? nullptr : passing[member]}) {
    const Series* const series = node != nullptr ? node->find(family) : nullptr;
    if (series != nullptr && (!series->file || series->is_usable())) return series;
  }
  return nullptr;
}

std::optional<std::uint32_t> Above::place_in_replaced(std::size_t member, std::uint64_t family) const {
  const Series* const old = replaced != nullptr ? replaced->usable(family) : nullptr;
  if (old == nullptr || old->place.is_large) return std::nullopt;
  const auto found = std::ranges::find(replaced->members, names[member]);
  return found != replaced->members.end() ? std::optional(found - replaced->members.begin()) : std::nullopt;
}

const rows::Segment* Above::block_of(std::size_t member) const {
  const auto found = std::ranges::find(layout->segments, names[member],
                                       [](const rows::Segment& each) { return each.block->summary().sum; });
  return found != layout->segments.end() ? &*found : nullptr;
}

Result<Made> make_block(const Limits& limits, const rows::Block& block, const rows::Shape& shape,
                        std::span<const Recipe> recipes, const StoredBases& bases) {
  const rows::Segment all{.block = block.shared_from_this(), .rows = block.summary().rows};
  BlockRows rows(all, shape, /*edition=*/1);
  std::map<Digest, RowMask> masks;  // By filters.
  const auto mask_of = [&](const Recipe& recipe) -> Result<const RowMask*> {
    RowMask& mask = masks[recipe.family->item->key.filters];
    if (mask.empty()) mask = TH_TRY(rows.mask_of(recipe.job().inputs[0].filters));
    return &mask;
  };
  std::vector<std::vector<Wanted>> functions;
  std::uint64_t most_rows = 0;  // That one function gets.
  for (const std::vector<Recipe>& alike : by_function(recipes)) {
    std::vector<Wanted>& families = functions.emplace_back();
    families.reserve(alike.size());
    std::uint64_t own_rows = 0;
    for (const Recipe& recipe : alike) {
      const RowMask* const mask = TH_TRY(mask_of(recipe));
      Wanted& family = families.emplace_back(recipe, mask, rows::count_mask(all.rows, mask->data()),
                                             seed_of(recipe.id, block.summary().sum));
      if (const auto base = bases.find(recipe.id); base != bases.end()) {
        const RowMask* const narrower = TH_TRY(mask_of(*base->second.recipe));
        if (is_subset(*narrower, *mask)) {
          family.base = base->second;
          std::tie(family.base.mask, family.base.rows) =
              std::pair(narrower, rows::count_mask(all.rows, narrower->data()));
        }
      }
      own_rows += family.unsummed_rows() + all.rows / kPickingCostsOneIn;
    }
    most_rows = std::max(most_rows, own_rows);
  }
  if (most_rows < all.rows / kFewRowsOneIn) rows.expect_few();
  Collector made;
  for (std::vector<Wanted>& families : functions) {
    std::ranges::stable_sort(families, {}, &Wanted::rows);
    const std::vector<std::uint8_t> shifts = make_placed(limits, rows, families, made.writer());
    FunctionPass pass(limits, rows, block.cache().open_files(), families[0].recipe);
    for (std::size_t at = 0; at < families.size(); ++at) {
      const Recipe& recipe = families[at].recipe;
      const Result<std::uint8_t> shift = shifts.empty() ? pass.make(families[at], made.writer()) : shifts[at];
      if (!shift && shift.error().reason == "cpu" && !recipe.is_slow) {
        made.note_slow(recipe.function());
        break;
      }
      if (needs_large(recipe, shift)) made.note_large(recipe.id);
      TH_TRY(made.note(recipe.id, shift));
    }
  }
  return std::move(made).finish();
}

Result<Made> make_above(const Limits& limits, const Above& node, std::span<const Recipe> recipes,
                        rows::OpenFiles& files) {
  std::set<const SumsFile*> fetched;
  Collector made;
  for (const Recipe& recipe : recipes) {
    const Series* const old = replaced_series(node, recipe);
    if (old != nullptr && fetched.insert(old->file.get()).second) old->file->read_ahead();
    const bool is_stretch = node.layout != nullptr;
    const Result<std::uint8_t> added =
        recipe.is_large
            ? add_large(limits, node, recipe, made.writer())
            : add_up(node, recipe, is_stretch ? most_cells(limits, recipe) : Cells::kMostStored, files, made.writer());
    if (is_stretch && needs_large(recipe, added)) {
      made.note_large(recipe.id);
      continue;
    }
    TH_TRY(made.note(recipe.id, added));
  }
  return std::move(made).finish();
}

}  // namespace th::sums
