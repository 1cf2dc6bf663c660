#include "shard/recent/sheet_series.h"

#include "shard/sums/maker.h"

namespace th::recent {
namespace {

// An order reads the peaks of all its steps.
constexpr std::uint32_t kMostSteps = 256;
// Adding up this many cells of a top costs about as much as one row.
constexpr std::size_t kCellsForARow = 2;

class Maker final : EmitSink {
 public:
  explicit Maker(const SeriesWish& wish) : wish_(wish), cells_(sums::cells_for(wish.stage, wish.layout)) {}

  Result<sums::Series> make() {
    const std::uint32_t rows = wish_.sheet->rows();
    std::uint32_t step_rows = shortest_step(wish_.sizes, wish_.layout, rows);
    while (steps_.size() * step_rows < rows) {
      const auto first = static_cast<std::uint32_t>(steps_.size() * step_rows);
      TH_TRY(add_step(rows::Run{first, rows}.first(step_rows)));
      if (cells_.size() * wish_.sizes.step <= std::size_t{step_rows} * Sizes::kUsualStep) continue;
      if ((step_rows *= 2) > rows) return fail(Code::budget, "keys", "the tallies are too large");
      steps_.clear();
    }
    sums::SeriesWriter writer;
    TH_TRY(writer.add(wish_.family, cells_, steps_, wish_.layout, /*fine=*/true));
    std::vector<sums::SeriesPlace> places;
    auto file = std::make_shared<const sums::SumsFile>(TH_TRY(std::move(writer).finish(places)));
    places[0].step_shift = std::countr_zero(step_rows);
    return sums::Series{wish_.family, std::move(file), places[0]};
  }

 private:
  Result<> add_step(rows::Run run) {
    sums::Totals& step = steps_.emplace_back(wish_.layout);
    const rows::Stretch stretch = Sheet::stretch(wish_.sheet, run);
    const timeline::RowFeed::Source source{&wish_.input, wish_.table, std::span(&stretch, 1)};
    step.rows = static_cast<std::int64_t>(TH_TRY(wish_.feed.run({&source, 1}, *this)));
    cells_.drain(1, step.sums, step.peaks);
    return {};
  }

  Result<> add(const Emitted& emitted) override {
    TH_TRY(cells_.add(emitted));
    return steps_.back().tops ? steps_.back().tops->add(emitted, 1) : Result<>();
  }
  bool takes_pairs() const override { return true; }

  const SeriesWish& wish_;
  sums::Cells cells_;
  std::vector<sums::Totals> steps_;
};

}  // namespace

// A small Limits::block_rows scales all sizes down.
std::uint32_t shortest_step(const Sizes& sizes, const sums::TopLayout* layout, std::uint32_t rows) {
  const std::size_t for_cells =
      layout != nullptr ? layout->cells() / kCellsForARow * sizes.step / Sizes::kUsualStep : 0;
  return std::bit_ceil(std::max({sizes.step, rows / kMostSteps, static_cast<std::uint32_t>(for_cells)}));
}

Result<sums::Series> make_series(const SeriesWish& wish) { return Maker(wish).make(); }

}  // namespace th::recent
