#include "shard/recent/copy_reading.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/ensure.h"
#include "shard/recent/sheet_series.h"
#include "shard/sums/maker.h"

namespace th::recent {
namespace {

using rows::Range;
using rows::Run;

std::size_t side_of(int sign) { return sign > 0 ? 0 : 1; }

rows::OpenFiles& no_files() {
  static rows::OpenFiles files;
  return files;
}

}  // namespace

CopyReading::CopyReading(Env& env, const OrderRun::Setup& setup, const sums::Subject& subject,
                         const timeline::Scope& scope, const CopyKeeper::View& view)
    : env_(env),
      setup_(setup),
      subject_(subject),
      moment_(*scope.moment),
      view_(view),
      shape_(moment_.members()[0].table->layout->shape),
      sizes_(env.limits),
      now_(env.loop.now()),
      input_(setup.job.inputs[0].with_filters(subject.filters)),
      summed_input_(input_),
      allowed_rows_(view.copy->size_bytes() < env.limits.partial_cache_bytes / 2 ? sizes_.layer / 2 + 1 : 0) {
  choose_axis();
  for (std::size_t kind = 0; kind < Copy::kKinds; ++kind) {
    for (const Copy::Held& held : view.copy->layers[kind]) plan(held, kind == Copy::kRemoved ? -1 : 1);
  }
  for (const Piece& piece : pieces_) rows_ += piece.run.size();
}

// A single value is the best, as it needs no parts. Every string in a layer has got its code by now, if it gets one.
void CopyReading::choose_axis() {
  const auto bounds_of = [this](const BoundFilter& filter) -> std::optional<Range> {
    rows::Predicate predicate(*shape_, *shape_->position_of(filter.column), filter.compare, filter.values);
    return filter.compare == abi::Compare::eq ? predicate.bounds() : predicate.range();
  };
  auto chosen = std::ranges::find(input_.filters, abi::Compare::eq, &BoundFilter::compare);
  if (chosen == input_.filters.end())
    chosen = std::ranges::find_if(input_.filters, [&](const auto& filter) { return bounds_of(filter).has_value(); });
  if (chosen == input_.filters.end()) return;
  axis_ = shape_->position_of(chosen->column);
  std::erase_if(summed_input_.filters, [&](const BoundFilter& filter) {
    const std::optional<Range> bounds = filter.column == chosen->column ? bounds_of(filter) : std::nullopt;
    if (bounds) values_ = values_ & *bounds;
    return bounds.has_value();
  });
}

void CopyReading::plan(const Copy::Held& held, int sign) {
  Layer& layer = *held.layer;
  const Sheet::Shared& sheet = layer.rows();
  const Range window = subject_.window & Range{held.first, INT64_MAX};
  if (window.min <= sheet->values().max && layer.used.load(std::memory_order_relaxed) + 1s < now_) layer.used = now_;
  const Run run = sheet->run_of(window);
  if (run.size() == 0) return;
  const Run all{0, sheet->rows()};
  if (run.size() < 2 * sizes_.step) return pieces_.push_back({&layer, &sheet, run, sign});
  if (!axis_) return pieces_.push_back({&layer, &sheet, run, sign, Layer::Part{*shape_->order, all.begin, all.end}});
  if (values_.min >= values_.max || run == all) return plan_part(layer, all, run, sign);
  for (std::uint32_t at = run.begin; at < run.end;) {
    const auto part_of = [&](std::uint64_t rows) {
      return Run{at, static_cast<std::uint32_t>(std::min<std::uint64_t>(at + rows, all.end))};
    };
    const auto fits = [&](std::uint64_t rows) { return at % rows == 0 && part_of(rows).end <= run.end; };
    std::uint64_t rows = sizes_.leaf;
    if (!fits(rows)) {
      at = pieces_.emplace_back(&layer, &sheet, part_of(rows - at % rows) & run, sign).run.end;
      continue;
    }
    while (at + rows < all.end && fits(rows * Sizes::kFanOut)) rows *= Sizes::kFanOut;
    plan_part(layer, part_of(rows), part_of(rows), sign);
    at = part_of(rows).end;
  }
}

// `within` is all of the part, unless one value is asked for.
void CopyReading::plan_part(Layer& layer, Run part, Run within, int sign) {
  const Layer::Part name{*axis_, part.begin, part.end};
  Layer::Wished<Sheet::Shared> sorted = layer.sheet(name, may_make());
  if (sorted.is_to_be_made) {
    TH_PROBE("recent.part_sorted");
    allowed_rows_ -= part.size();
    sorted.found = layer.put(name, Sheet::of_run(shape_, layer.rows(), part, *axis_));
  }
  if (sorted.found == nullptr) return pieces_.push_back({&layer, &layer.rows(), within, sign});
  const Sheet& sheet = **sorted.found;
  Run run = sheet.run_of(values_);
  if (within != part) {
    const Sheet& by_order = *layer.rows();
    const Range orders{by_order.value_at(within.begin), by_order.value_at(within.end - 1)};
    run = sheet.narrow(run, *shape_->order, by_order.values(), orders);
  }
  if (run.size() > 0) pieces_.push_back({&layer, sorted.found, run, sign, name});
}

void CopyReading::add_edge(const Piece& piece, Run run, int sign) {
  if (run.begin < run.end) edges_[piece.part ? 0 : 1][side_of(sign)].push_back(Sheet::stretch(*piece.sheet, run));
}

Result<> CopyReading::add_piece(const Piece& piece, std::uint64_t family, const sums::TopLayout* layout) {
  const auto& [layer, sheet, run, sign, part] = piece;
  const std::uint32_t rows = (*sheet)->rows();
  Layer::Wished<sums::Series> summed;
  if (part && run.size() >= shortest_step(sizes_, layout, rows)) summed = layer->series(*part, family, may_make());
  if (summed.is_to_be_made) {
    TH_PROBE("recent.part_summed");
    allowed_rows_ -= rows;
    timeline::RowFeed feed(env_, setup_);
    summed.found = layer->put(
        *part, family,
        make_series({feed, summed_input_, moment_.members()[0].table, *sheet, sizes_, stage(), layout, family}));
  }
  const sums::Series* const series = summed.found;
  if (series == nullptr) {
    add_edge(piece, run, sign);
    return {};
  }
  const std::uint8_t shift = series->place.step_shift;
  const auto steps_before = [&](std::uint32_t row, std::uint32_t slack) {
    return row == rows ? series->place.members : std::min((row + slack) >> shift, series->place.members);
  };
  const std::uint32_t step_rows = 1U << shift;
  const bool takes_nearest = !cells_->has_peaks();  // A peak cannot be subtracted.
  const Run steps{steps_before(run.begin, takes_nearest ? step_rows / 2 : step_rows - 1),
                  steps_before(run.end, takes_nearest ? step_rows / 2 : 0)};
  if (steps.begin >= steps.end) {
    add_edge(piece, run, sign);
    return {};
  }
  const Run stored{steps.begin << shift, std::min(steps.end << shift, rows)};
  add_edge(piece, {run.begin, stored.begin}, sign);
  add_edge(piece, {stored.end, run.end}, sign);
  add_edge(piece, {stored.begin, run.begin}, -sign);
  add_edge(piece, {run.end, stored.end}, -sign);
  matched_rows_ += TH_TRY(reader_->add(*series, steps, sign, sums_, tops_ ? &tops_->cells(0) : nullptr));
  if (!cells_->has_peaks()) return {};
  Bytes buffer;
  const sums::PeakTable table = TH_TRY(reader_->peaks(*series, buffer));
  peaks_[side_of(sign)].resize(cells_->peaks(), sums::kNoPeak);
  table.raise(steps, peaks_[side_of(sign)]);
  return {};
}

Result<> CopyReading::read_edges() {
  std::ranges::copy(view_.patch.added, std::back_inserter(edges_[1][0]));
  std::ranges::copy(view_.patch.removed, std::back_inserter(edges_[1][1]));
  timeline::RowFeed feed(env_, setup_);
  const auto edges = std::exchange(edges_, {});
  for (const int sign : {1, -1}) {
    absl::InlinedVector<timeline::RowFeed::Source, 2> sources;
    for (const std::size_t kind : {0, 1}) {
      if (const timeline::Stretches& own = edges[kind][side_of(sign)]; !own.empty())
        sources.push_back({kind == 0 && axis_ ? &summed_input_ : &input_, moment_.members()[0].table, own});
    }
    sign_ = sign;
    const std::uint64_t rows = TH_TRY(feed.run(sources, *this));
    read_rows_ += rows;
    if (is_opening_) continue;
    matched_rows_ += sign * static_cast<std::int64_t>(rows);
    cells_->drain(sign, sums_, peaks_[side_of(sign)]);
  }
  return {};
}

Result<> CopyReading::add(const Emitted& emitted) {
  if (is_opening_) return tops_->add_opened(emitted, sign_, 0);
  TH_TRY(cells_->add(emitted));
  return tops_ ? tops_->add(emitted, sign_, 0) : Result<>();
}

Result<> CopyReading::read_open_buckets() {
  TH_TRY(tops_->open());
  if (!tops_->is_open(0)) return {};
  TH_PROBE("recent.top_opened");
  is_opening_ = true;
  for (const Piece& piece : pieces_) add_edge(piece, piece.run, piece.sign);
  return read_edges();
}

Result<Disclosure> CopyReading::disclose() {
  const Job& job = setup_.job;
  Bytes bytes = TH_TRY(cells_->partial(sums_, peaks_[0], job.ranks));
  if (tops_) return tops_->finish(std::move(bytes));
  Partial partial;
  TH_TRY(partial.add(std::move(bytes), job.budget));
  return std::move(partial).disclose(setup_.order.sources, job.budget, job.forecast);
}

Result<std::optional<OrderRun::Outcome>> CopyReading::run(const sums::TopLayout* layout) {
  cells_.emplace(sums::cells_for(stage(), layout));
  reader_.emplace(*cells_, no_files(), nullptr);
  if (layout != nullptr) tops_.emplace(setup_, *layout, /*pools_shards=*/true);
  const std::uint64_t family =
      checksum(encode(summed_input_.filters), sums::family_id({subject_.key.function}, layout));
  for (const Piece& piece : pieces_) TH_TRY(add_piece(piece, family, layout));
  TH_TRY(read_edges());
  for (sums::PeakCells& peaks : peaks_) peaks.resize(cells_->peaks(), sums::kNoPeak);
  const auto stands = [](Int128 added, Int128 removed) { return removed == sums::kNoPeak || removed < added; };
  if (!std::ranges::equal(peaks_[0], peaks_[1], stands)) {
    TH_PROBE("recent.peak_in_doubt");
    return std::nullopt;
  }
  if (tops_) TH_TRY(read_open_buckets());
  TH_ENSURE(matched_rows_ >= 0, "no more rows were subtracted than added");
  const auto matched = static_cast<std::uint64_t>(matched_rows_);
  return OrderRun::Outcome{.disclosure = TH_TRY(disclose()),
                           .details = moment_.share_out(matched, read_rows_, env_.loop.now() - now_),
                           .dear = setup_.dear,
                           .reused = true,
                           .pooled = true};
}

}  // namespace th::recent
