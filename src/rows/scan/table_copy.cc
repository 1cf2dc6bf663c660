#include "rows/scan/table_copy.h"

#include <numeric>

#include "base/check.h"

namespace th::rows {
namespace {

// An open page is wide and unsorted, so it is small. Sealed ones are merged, as a scan pays for each that it visits.
constexpr std::uint32_t kZonesInAnOpenPage = 4;
constexpr std::uint32_t kZonesInALargePage = 64;
constexpr std::size_t kMergedAtOnce = 4;
// A load reads this many ranges of the order column in turn, so that it holds few rows loose.
constexpr std::uint64_t kLoadSteps = 64;
// A row that is further behind than this many zones is late.
constexpr std::uint32_t kTimelyZones = 2;
// Rewriting all pages, and sorting them again, costs about what the copy saves this many orders. It ends when removals
// have cost several such rewrites more than it has saved.
constexpr std::uint64_t kOrdersForARewrite = 128;
constexpr std::uint64_t kMostRewrites = 8;
constexpr std::uint32_t kSearchesInARewrite = 64;

std::int64_t source_number(std::size_t source) { return static_cast<std::int64_t>(source) + 1; }

// With those that are removed.
std::uint64_t rows_in(const CopyVersion& version) {
  std::uint64_t rows = version.open[kTimely].rows + version.open[kLate].rows;
  for (const CopyVersion::Page& page : *version.sealed) rows += page.rows;
  return rows;
}

// The mark's orders from which rows were removed since, as ranges that do not overlap.
std::vector<Range> joined(const Removals& removals, const Bookmark& mark) {
  std::vector<Range> all;
  for (const Range orders : removals.since(mark.removals).value_or(std::span<const Range>())) {
    if (orders.overlaps(mark.order)) all.push_back(orders & mark.order);
  }
  std::ranges::sort(all, {}, &Range::min);
  std::vector<Range> apart;
  for (const Range orders : all) {
    if (apart.empty() || !apart.back().overlaps(orders)) apart.emplace_back();
    apart.back() = apart.back() | orders;
  }
  return apart;
}

// The rows in nearly ascending order: by bucket, of which there are about as many as rows.
std::vector<std::uint32_t> nearly_ascending(std::span<const std::int64_t> orders) {
  const Range all = Range::of(orders);
  const int shift = static_cast<int>(std::bit_width(all.spread() / orders.size() / 2));
  const auto bucket = [&](std::int64_t order) { return Range{all.min, order}.spread() >> shift; };
  std::vector<std::uint32_t> starts(bucket(all.max) + 1);
  for (const std::int64_t order : orders) ++starts[bucket(order)];
  std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
  std::vector<std::uint32_t> rows(orders.size());
  for (std::uint32_t row = 0; row < rows.size(); ++row) rows[starts[bucket(orders[row])]++] = row;
  return rows;
}

// Makes one of the last page and those before it in its lane, if enough of them are of its size.
bool merge_last(std::vector<CopyVersion::Page>& pages, std::uint32_t zone_rows) {
  const CopyVersion::Page last = pages.back();
  if (last.rows % zone_rows != 0 || last.rows >= kZonesInALargePage * zone_rows) return false;
  CopyVersion::Page merged{.first = last.first + last.rows, .lane = last.lane};
  std::vector<const CopyPage*> parts;
  for (auto page = pages.rbegin(); page != pages.rend() && parts.size() < kMergedAtOnce; ++page) {
    if (page->lane != last.lane) continue;
    if (page->rows != last.rows || page->first + page->rows != merged.first) break;
    parts.insert(parts.begin(), page->page.get());
    merged.order = merged.order | page->order;
    merged.first = page->first;
    merged.rows += page->rows;
  }
  if (parts.size() < kMergedAtOnce) return false;
  merged.page = std::make_shared<CopyPage>(parts);
  std::erase_if(pages, [&](const auto& page) { return page.lane == merged.lane && page.first >= merged.first; });
  pages.push_back(std::move(merged));
  return true;
}

void add_piece(std::vector<std::int64_t>& numbers, const Packed& values, const Piece& piece) {
  const auto add = [&](std::uint32_t at) { numbers.push_back(values[piece.run.begin + at]); };
  if (piece.mask != nullptr) return for_each_set(piece.run.size(), piece.mask, add);
  for (std::uint32_t at = 0; at < piece.run.size(); ++at) add(at);
}

}  // namespace

TableCopy::TableCopy(std::shared_ptr<const CopyForm> form, std::int64_t from, Sources sources)
    : form_(std::move(form)), from_(from) {
  version_ = {.form = form_, .sealed = std::make_shared<const std::vector<CopyVersion::Page>>(), .from = from};
  version_.open[kLate].lane = kLate;
  open_zones_ = kZonesInALargePage;
  end_ = load(sources);
  open_zones_ = kZonesInAnOpenPage;
  for (CopyVersion::Page& open : version_.open) {
    if (open.rows > 0) seal(open);
  }
  reckon_shares();
  if (end_ != End::none) version_ = {};
}

RowSelector TableCopy::select(Range window) const {
  const ColumnId order = form_->shape->schema.columns[form_->positions[0]].id;
  return {form_->shape, form_->positions,
          std::array{BoundFilter{order, abi::Compare::ge, std::vector{window.min}},
                     BoundFilter{order, abi::Compare::le, std::vector{window.max}}}};
}

TableCopy::End TableCopy::load(Sources sources) {
  const Range window{version_.from, Range::all().max};
  Range rest;
  for (const auto& [table, index] : sources) {
    if (table == nullptr || table->layout->shape != form_->shape) return End::changed;
    table->history.watch();
    marks_.push_back({table->history.bookmark(window), index});
    rest = rest | table->history.orders();
  }
  rest = rest & window;
  LooseRows fresh(form_->slots());
  for (const std::uint64_t stride = rest.spread() / kLoadSteps; !rest.empty();) {
    const bool last = rest.spread() <= stride;
    const Range step{rest.min, last ? rest.max : rest.min + static_cast<std::int64_t>(stride)};
    rest = last ? Range() : Range{step.max + 1, rest.max};
    RowSelector selector = select(step);
    for (std::size_t at = 0; at < sources.size(); ++at) {
      selector.open(*sources[at].table, nullptr);
      if (const End end = collect(selector, at, fresh); end != End::none) return end;
    }
    if (const End end = take(fresh); end != End::none) return end;
  }
  return End::none;
}

TableCopy::End TableCopy::collect(RowSelector& selector, std::size_t source, LooseRows& into) {
  while (true) {
    const Result<Piece> piece = selector.next(kMaskRows);
    if (!piece) return End::unsuitable;
    if (piece->selected == 0) return End::none;
    marks_[source].taken += piece->selected;
    into.back().numbers.insert(into.back().numbers.end(), piece->selected, source_number(source));
    for (std::size_t slot = 0; slot < form_->positions.size(); ++slot) {
      const ColumnView& view = *selector.columns()[slot];
      if (view.own_codes) {
        unshared_ = form_->positions[slot];
        return End::unsuitable;
      }
      add_piece(into[slot].numbers, view.values, *piece);
      if (form_->nullable(slot)) add_piece(into[slot].nulls, view.nulls, *piece);
    }
    if (!form_->room->fits(into[0].numbers.size() * into.size() * sizeof(std::int64_t))) return End::too_large;
  }
}

TableCopy::End TableCopy::take(LooseRows& fresh) {
  if (fresh[0].numbers.empty()) return End::none;
  for (const std::uint32_t row : nearly_ascending(fresh[0].numbers)) append(fresh, row);
  for (ColumnValues& column : fresh) {
    column.numbers.clear();
    column.nulls.clear();
  }
  return form_->room->fits(0) ? End::none : End::too_large;
}

void TableCopy::append(const LooseRows& fresh, std::uint32_t row) {
  const std::int64_t order = fresh[0].numbers[row];
  CopyVersion::Page& open = version_.open[order < late_below_ ? kLate : kTimely];
  if (!open.page)
    open.page = std::make_shared<CopyPage>(
        form_, (open.lane == kLate ? open_zones_ / kMergedAtOnce : open_zones_) * form_->zone_rows);
  open.page->append(fresh, row);
  open.order.include(order);
  version_.order.include(order);
  ++open.rows;
  if (open.lane == kTimely && open.rows % form_->zone_rows == 0 && open.rows / form_->zone_rows >= kTimelyZones) {
    // The least of three rows, so that one from the far future cannot make all others late.
    const std::uint32_t middle = open.rows - kTimelyZones * form_->zone_rows;
    const Packed& orders = open.page->column(0).values;
    late_below_ = std::max(late_below_, std::min({orders[middle], orders[middle + 1], order}));
  }
  if (open.page->room() == 0) seal(open);
}

void TableCopy::seal(CopyVersion::Page& open) {
  auto sealed = std::make_shared<std::vector<CopyVersion::Page>>(*version_.sealed);
  sealed->push_back(open);
  sealed->back().page = std::make_shared<CopyPage>(std::array<const CopyPage*, 1>{open.page.get()});
  while (merge_last(*sealed, form_->zone_rows)) TH_PROBE("table_copy.pages_merged");
  version_.sealed = std::move(sealed);
  open = {.first = open.first + open.rows, .lane = open.lane};
  reckon_shares();
}

void TableCopy::reckon_shares() {
  std::uint64_t total = 1;
  for (const Mark& mark : marks_) total += mark.taken;
  auto shares = std::make_shared<std::vector<float>>();
  for (const Mark& mark : marks_) shares->push_back(static_cast<float>(mark.taken) / static_cast<float>(total));
  version_.shares = std::move(shares);
}

bool TableCopy::disordered() const {
  std::array<std::uint64_t, kCopyLanes> rows{};
  for (const CopyVersion::Page& page : *version_.sealed) rows[page.lane] += page.rows;
  return rows[kLate] > rows[kTimely] / 2 + std::uint64_t{kZonesInALargePage} * form_->zone_rows;
}

TableCopy::End TableCopy::follow(const Source& source, std::size_t at, LooseRows& fresh, std::vector<Hole>& holes) {
  const TableVersion& table = *source.table;
  Mark& mark = marks_[at];
  if (!table.history.follows(mark.rows) || table.layout->shape != form_->shape) return End::changed;
  for (const Range orders : joined(table.history.removals(), mark.rows)) holes.push_back({at, orders});
  const Range window{version_.from, Range::all().max};
  if (!follower_) follower_.emplace(select(window));
  table.history.watch();
  End end = End::none;
  const Range known = mark.rows.order;
  const Range before = known.empty()            ? Range::all()
                       : known.min > window.min ? Range{window.min, known.min - 1}
                                                : Range();
  const Range after = !known.empty() && known.max < window.max ? Range{known.max + 1, window.max} : Range();
  for (const Range orders : {after, before}) {
    if (orders.empty() || end != End::none) continue;
    follower_->open(table, nullptr, orders);
    end = collect(*follower_, at, fresh);
  }
  for (const History::Late* late : {&table.history.older_late(), &table.history.newer_late()}) {
    if (!late->table || end != End::none) continue;
    follower_->open_arrivals(*late->table, late->since(mark.rows), known);
    end = collect(*follower_, at, fresh);
  }
  mark = {table.history.bookmark(window), source.index, mark.taken};
  return end;
}

// `removed` grows by the orders of the rows that were found in each hole.
void TableCopy::remove_rows(CopyVersion::Page& page, std::span<const Hole> holes, std::span<Range> removed) {
  std::vector<std::uint32_t> rows;
  for (std::size_t at = 0; at < holes.size(); ++at) {
    if (!page.order.overlaps(holes[at].orders)) continue;
    const Packed& orders = page.page->column(0).values;
    const std::int64_t source = source_number(holes[at].source);
    const auto keep = [&](Run run, std::uint64_t* mask) {
      keep_inside(orders, run, holes[at].orders, mask);
      keep_inside(page.page->column(form_->source_slot()).values, run, {source, source}, mask);
    };
    for (const std::uint32_t row : select_rows(page.rows, nullptr, keep))
      removed[at].include(orders[rows.emplace_back(row)]);
    debt_rows_ += page.rows / kSearchesInARewrite;
  }
  if (rows.empty()) return;
  page.page = std::make_shared<CopyPage>(*page.page, rows);
  debt_rows_ += page.rows;
}

// The copy has taken in the sources' new rows, some of which may be gone again.
TableCopy::End TableCopy::mend(std::span<const Hole> holes, Sources sources, LooseRows& fresh) {
  TH_PROBE("table_copy.mended");
  auto sealed = std::make_shared<std::vector<CopyVersion::Page>>(*version_.sealed);
  std::vector<Range> removed(holes.size());
  const std::uint64_t most_debt_rows = kMostRewrites * rows_in(version_);
  for (const std::span pages : {std::span(*sealed), std::span<CopyVersion::Page>(version_.open)}) {
    for (CopyVersion::Page& page : pages) {
      remove_rows(page, holes, removed);
      if (debt_rows_ > most_debt_rows) return End::churned;
    }
  }
  version_.sealed = std::move(sealed);
  std::erase_if(removed, [](Range orders) { return orders.empty(); });
  version_.removals.add(removed);
  for (const auto& [source, orders] : holes) {
    RowSelector selector = select(orders);
    selector.open(*sources[source].table, nullptr);
    if (const End end = collect(selector, source, fresh); end != End::none) return end;
  }
  return take(fresh);
}

std::optional<CopyVersion> TableCopy::catch_up(Sources sources) {
  const std::lock_guard lock(mutex_);
  if (end_ != End::none) return std::nullopt;
  const auto sealed_before = version_.sealed->size();
  LooseRows fresh;
  std::vector<Hole> holes;
  End end = End::none;
  version_.ahead = !std::ranges::equal(sources, marks_, std::ranges::greater_equal(), &Source::index, &Mark::index);
  for (std::size_t at = 0; at < sources.size() && end == End::none; ++at) {
    const Source& source = sources[at];
    if (source.table == nullptr || !source.table->history.same_table(marks_[at].rows)) {
      end = End::changed;
    } else if (source.index > marks_[at].index) {
      fresh.resize(form_->slots());
      end = follow(source, at, fresh, holes);
    }
  }
  if (end == End::none && !fresh.empty()) end = take(fresh);
  if (end == End::none && !holes.empty()) end = mend(holes, sources, fresh);
  if (debt_rows_ > 0) debt_rows_ -= std::min(debt_rows_, rows_in(version_) / kOrdersForARewrite + 1);
  if (end == End::none && version_.sealed->size() != sealed_before && disordered()) end = End::changed;
  if (end == End::none) return version_;
  TH_PROBE("table_copy.ended");
  end_ = end;
  version_ = {};
  follower_.reset();
  return std::nullopt;
}

std::int64_t TableCopy::newest() {
  const std::lock_guard lock(mutex_);
  return version_.order.max;
}

void TableCopy::trim(std::int64_t from) {
  const std::lock_guard lock(mutex_);
  if (end_ != End::none) return;
  if (from > version_.from) {
    TH_PROBE("table_copy.trimmed");
    from_ = version_.from = from;
    follower_.reset();
    for (Mark& mark : marks_) mark.rows.order = mark.rows.order & Range{from, Range::all().max};
    auto sealed = std::make_shared<std::vector<CopyVersion::Page>>(*version_.sealed);
    std::erase_if(*sealed, [from](const CopyVersion::Page& page) { return page.order.max < from; });
    version_.sealed = std::move(sealed);
  }
  if (form_->room->fits(form_->room->most_bytes / 8)) return;
  for (const CopyVersion::Page& page : *version_.sealed) page.page->forget_sorted();
}

}  // namespace th::rows
