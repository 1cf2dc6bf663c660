#include "shard/sums/placed_pass.h"

#include "base/check.h"
#include "base/ensure.h"
#include "base/planted.h"

namespace th::sums {
namespace {

// PlacedRows takes 26 KiB for each measure.
constexpr std::size_t kMostMeasures = 16;

// The rows of a family that its base lacks, and their sums so far.
struct Band {
  const Wanted* family;
  std::uint8_t shift;
  TopCells own;
  TopCells with_base = own;  // These two are up to the row `summed_rows`.
  std::int64_t all_rows = 0;
  std::uint32_t summed_rows = 0;
  std::int64_t own_rows = 0;
  Band* base = nullptr;
  RowMask mask = *family->mask;
  Records records = {};
  std::vector<TopExtract> extracts = {};  // By step.
};

class PlacedPass final : EmitSink {
 public:
  PlacedPass(const Limits& limits, BlockRows& block, std::span<const Wanted> families)
      : limits_(limits), block_(block), layout_(*families[0].recipe.layout), placed_(layout_) {
    bands_.reserve(families.size());
    for (const Wanted& family : families) add_band(family);
  }

  Result<> run() {
    const Recipe& any = bands_.back().family->recipe;
    const auto nothing = [](std::uint32_t /*rows*/) { return Result<>(); };
    Portions source(block_.rows(), nothing);
    TH_TRY(source.open(block_, any.job().inputs[0]));
    const Allowance allowance = any.allowance(limits_, block_.rows());
    TH_TRY(any.family->program->run_shaped(any.job().stage, any.job().args, source, *this, allowance));
    return chunk_.end == block_.rows() ? Result<>() : not_by_row();
  }

  std::vector<std::uint8_t> finish(SeriesWriter& writer) && {
    std::vector<std::uint8_t> shifts;
    for (Band& band : bands_) {
      writer.add_tops(band.family->seed, std::move(band.records), band.extracts);
      shifts.push_back(band.shift);
    }
    return shifts;
  }

 private:
  static std::unexpected<Error> not_by_row() { return fail(Code::failed, "not_by_row", "rows cannot be placed"); }

  void add_band(const Wanted& family) {
    const auto narrower = std::span(bands_).last(std::min(bands_.size(), kMostBases)) | std::views::reverse;
    const auto base =
        std::ranges::find_if(narrower, [&](const Band& each) { return is_subset(*each.family->mask, *family.mask); });
    Band& band =
        bands_.emplace_back(&family, step_shift_for(limits_, family.recipe, block_.rows(), 0), TopCells(layout_));
    if (base != narrower.end()) {
      band.base = &*base;
      std::ranges::transform(band.mask, *base->family->mask, band.mask.begin(), std::bit_xor());
    }
    const auto allowed = extract_for(limits_, family.recipe, family.rows, block_.rows());
    band.extracts.assign(((block_.rows() - 1) >> band.shift) + 1, TopExtract(layout_, allowed));
    shortest_step_ = std::min(shortest_step_, 1U << band.shift);
  }

  // Counted from the chunk's first. They last until the next call.
  std::span<const std::uint32_t> list(const RowMask& mask, rows::Run some) {
    const rows::Run words{some.begin / 64 * 64, std::min((some.end + 63) / 64 * 64, chunk_.end)};
    const std::uint64_t* const bits = &mask[words.begin / 64];
    rows::list_set({words.begin - chunk_.begin, words.end - chunk_.begin}, bits, listed_.data());
    const std::span all(listed_.data(), rows::count_mask(words.size(), bits));
    if (words == some) return all;
    return {std::ranges::lower_bound(all, some.begin - chunk_.begin),
            std::ranges::lower_bound(all, some.end - chunk_.begin)};
  }

  Result<const TopCells*> sum_up(Band& band, std::uint32_t rows) {
    if (std::exchange(band.summed_rows, rows) != rows) {
      band.all_rows = band.own_rows;
      if (band.base != nullptr) {
        band.with_base = *TH_TRY(sum_up(*band.base, rows));
        TH_TRY(band.with_base.add(band.own));
        band.all_rows += band.base->all_rows;
      }
    }
    return band.base != nullptr ? &band.with_base : &band.own;
  }

  // They lie within one step of each band, which comes after its base.
  Result<> add_rows(const Emitted& emitted, rows::Run some) {
    for (Band& band : bands_) {
      const std::span<const std::uint32_t> own = list(band.mask, some);
      if (!planted(PlantedFault::wrong_sum) || own.size() % 7 != 0) band.own.add(placed_, own);
      band.own_rows += std::ssize(own);
      if (TopExtract& extract = band.extracts[some.begin >> band.shift]; !extract.has_given_up()) {
        const std::span<const std::uint32_t> all = band.base != nullptr ? list(*band.family->mask, some) : own;
        for (std::size_t top = 0; top < layout_.tops().size(); ++top)
          extract.add(top, emitted, placed_.slots(top), all);
        extract.keep_pace(static_cast<double>(some.end) / block_.rows());
      }
      const bool is_last = some.end == block_.rows();
      if (!is_last && some.end % (1U << band.shift) != 0) continue;
      const TopCells& prefix = *TH_TRY(sum_up(band, some.end));
      band.records.add(band.all_rows, prefix, is_last);
    }
    return {};
  }

  // A chunk for which nothing is emitted leaves the later ones, or the end, in the wrong place.
  Result<> add(const Emitted& emitted) override {
    chunk_ = rows::Run{chunk_.end, block_.rows()}.first(abi::kChunkRows);
    if (!placed_.set(emitted, chunk_.size())) return not_by_row();
    for (rows::Run rest = chunk_; rest.size() > 0; rest.begin = rest.first(shortest_step_).end)
      TH_TRY(add_rows(emitted, rest.first(shortest_step_)));
    return {};
  }

  const Limits& limits_;
  BlockRows& block_;
  const TopLayout& layout_;
  PlacedRows placed_;
  std::vector<Band> bands_;
  std::uint32_t shortest_step_ = abi::kChunkRows;
  rows::Run chunk_;
  std::array<std::uint32_t, abi::kChunkRows + rows::kVectorSlackBytes> listed_;
};

}  // namespace

std::vector<std::uint8_t> make_placed(const Limits& limits, BlockRows& block, std::span<const Wanted> families,
                                      SeriesWriter& writer) {
  const Recipe& any = families[0].recipe;
  if (any.layout == nullptr || !any.layout->has_all_tallies(any.stage().tallies.size())) return {};
  std::uint64_t rows = 0;
  for (const Wanted& family : families) rows += family.unsummed_rows();
  if (any.layout->measures() > kMostMeasures || rows < block.rows()) return {};
  PlacedPass pass(limits, block, families);
  if (!pass.run()) return {};
  TH_PROBE("sums.rows_placed_once");
  return std::move(pass).finish(writer);
}

}  // namespace th::sums
