#include "query/run/window.h"

#include <deque>

#include "query/run/calendar.h"
#include "query/run/quotient_sum.h"
#include "query/run/sort.h"
#include "tallyhost/abi/real_sum.h"

namespace th::query {
namespace {

using Call = WindowPlan::Call;
using Rows = std::span<const Row>;

// Places in a partition.
struct Range {
  std::int64_t start = 0;
  std::int64_t end = 0;
};

// By how much so many days of the zone's calendar, from this instant on, are longer than 24 hours each.
Int128 shift_of_clocks(Zone zone, Int128 instant, Int128 days) {
  const auto convert = [zone](ZoneConverter::From from, Int128 time_us) {
    return ZoneConverter(zone, from)(static_cast<std::int64_t>(std::clamp<Int128>(time_us, INT64_MIN, INT64_MAX)));
  };
  const Int128 local = convert(ZoneConverter::From::utc, instant) + days * kDayUs;
  return convert(ZoneConverter::From::local, local) - instant - days * kDayUs;
}

// The aggregate of a frame whose ends move only forwards. As in PostgreSQL, one that a change of clocks would take back
// stays.
class Slider {
 public:
  // It adds the sums of quotients to `texts`.
  Slider(Fold fold, const Values& values, Rows rows, TextList& texts)
      : fold_(fold), values_(values), rows_(rows), texts_(texts) {
    if (fold == Fold::quotient_sum) quotients_.emplace();
    if (fold == Fold::sum && values.type.is_float()) limbs_.emplace();
  }

  void move_to(Range frame, Values& out, Row row) {
    for (; held_.end < frame.end; ++held_.end) enter(held_.end);
    for (; held_.start < frame.start; ++held_.start) leave(held_.start);
    if (fold_ == Fold::min || fold_ == Fold::max) {
      out.flags[row] = best_.empty() ? kNull : 0;
      out.cells[row] = best_.empty() ? 0 : values_.comparable_at(rows_[best_.front()]);
      return;
    }
    if (quotients_) {
      if (std::exchange(has_moved_, false)) {
        flags_ = quotients_->append_packed(texts_.bytes());
        total_ = flags_ == 0 ? texts_.end_text() : 0;
      }
      out.flags[row] = flags_;
      out.cells[row] = total_;
      return;
    }
    if (limbs_ && std::exchange(has_moved_, false)) total_ = ordered(abi::RealSum::value(*limbs_));
    has_overflown_ |= total_ <= -kUnbounded || total_ >= kUnbounded;
    out.flags[row] = has_overflown_ ? kOverflow : 0;
    out.cells[row] = total_;
  }

 private:
  void enter(std::int64_t place) {
    const Row row = rows_[place];
    if (values_.flags[row] != 0) return;
    if (fold_ != Fold::min && fold_ != Fold::max) return add(row, 1);
    while (!best_.empty() && (compare_cells(values_, row, values_, rows_[best_.back()]) < 0) == (fold_ == Fold::min))
      best_.pop_back();
    best_.push_back(place);
  }

  void leave(std::int64_t place) {
    if (values_.flags[rows_[place]] != 0) return;
    if (fold_ != Fold::min && fold_ != Fold::max) return add(rows_[place], -1);
    if (!best_.empty() && best_.front() == place) best_.pop_front();
  }

  void add(Row row, int sign) {
    has_moved_ = true;
    if (quotients_) return quotients_->add(values_.text_at(row), sign);
    if (limbs_) {
      return abi::RealSum::split(real_of(values_.cells[row]),
                                 [&](std::int32_t limb, Int128 value) { (*limbs_)[limb] += sign * value; });
    }
    has_overflown_ |= __builtin_add_overflow(total_, fold_ == Fold::count ? sign : sign * values_.cells[row], &total_);
  }

  const Fold fold_;
  const Values& values_;
  const Rows rows_;
  TextList& texts_;
  Range held_;
  Int128 total_ = 0;
  std::optional<abi::RealSum::Limbs> limbs_;
  std::optional<QuotientSum> quotients_;
  std::uint8_t flags_ = kNull;  // Of their sum.
  bool has_moved_ = false;
  bool has_overflown_ = false;
  std::deque<std::int64_t> best_;  // Each is the best from its place to the frame's end.
};

// The rows of one partition, in the window's order.
class Partition {
 public:
  Partition(const WindowPlan& plan, const Relation& input) : plan_(plan), input_(input) {}

  void open(Rows rows) {
    rows_ = rows;
    peers_.clear();
    for (std::int64_t start = 0, end = 1; start < size(); ++end) {
      if (end < size() && compare_rows(input_, plan_.sorts, rows[start], rows[end]) == 0) continue;
      peers_.resize(end, {start, end});
      start = end;
    }
  }

  // It adds the texts that it makes to `texts`.
  Result<> run(const Call& call, Values& out, TextList& texts, Work& work) const {
    if (call.function == WindowFunction::fold) return slide(call, out, texts, work);
    std::int64_t dense_rank = 0;
    for (std::int64_t place = 0; place < size(); ++place) {
      dense_rank += peers_[place].start == place ? 1 : 0;
      if (call.function == WindowFunction::nth_value) {
        copy_nth(call, place, out);
        continue;
      }
      out.cells[rows_[place]] = call.function == WindowFunction::row_number   ? place + 1
                                : call.function == WindowFunction::rank       ? peers_[place].start + 1
                                : call.function == WindowFunction::dense_rank ? dense_rank
                                                                              : tile_of(place, call.number);
    }
    return work.spend(rows_.size());
  }

 private:
  std::int64_t size() const { return std::ssize(rows_); }

  // The first tiles have one row more.
  std::int64_t tile_of(std::int64_t place, std::int64_t tiles) const {
    const std::int64_t least = size() / tiles;
    const std::int64_t larger = size() % tiles;
    return 1 + (place < larger * (least + 1) ? place / (least + 1) : (place - larger) / least);
  }

  void copy_nth(const Call& call, std::int64_t place, Values& out) const {
    const auto [start, end] = frame_of(call.frame, place);
    const Row row = rows_[place];
    out.flags[row] = kNull;
    if (std::max<std::int64_t>(call.number, 1) > end - start) return;
    const Row from = rows_[call.number == 0 ? end - 1 : start + call.number - 1];
    out.cells[row] = input_[call.column].cells[from];
    out.flags[row] = input_[call.column].flags[from];
  }

  Result<> slide(const Call& call, Values& out, TextList& texts, Work& work) const {
    const Values& values = input_[call.column];
    const std::uint64_t cells = call.fold == Fold::quotient_sum ? 2 * QuotientSum::kCellsOfAStep
                                : values.type.is_float()        ? abi::RealSum::kLimbs
                                                                : 2;
    Slider slider(call.fold, values, rows_, texts);
    for (std::int64_t place = 0; place < size(); ++place) {
      TH_TRY(work.spend(cells));
      const std::size_t before = texts.bytes().size();
      slider.move_to(frame_of(call.frame, place), out, rows_[place]);
      if (texts.bytes().size() != before) TH_TRY(work.hold(texts.bytes().size() - before + sizeof(std::uint32_t)));
    }
    return {};
  }

  Range frame_of(const Frame& frame, std::int64_t place) const {
    const std::int64_t start = frame.start ? edge(frame, place, *frame.start, /*is_end=*/false) : 0;
    return {start, std::max(start, frame.end ? edge(frame, place, *frame.end, /*is_end=*/true) : size())};
  }

  // The first place at the offset, or the first beyond it.
  std::int64_t edge(const Frame& frame, std::int64_t place, Int128 offset, bool is_end) const {
    if (frame.by_rows)
      return static_cast<std::int64_t>(std::clamp<Int128>(place + offset + (is_end ? 1 : 0), 0, size()));
    if (offset == 0 || input_[plan_.sorts[0].column].flags[rows_[place]] != 0)
      return is_end ? peers_[place].end : peers_[place].start;
    const SortKey sort = plan_.sorts[0];
    const Values& keys = input_[sort.column];
    const int direction = sort.descending ? -1 : 1;
    if (const std::int64_t days = is_end ? frame.calendar->end_days : frame.calendar->start_days; days != 0)
      offset += direction * shift_of_clocks(frame.calendar->zone, keys.cells[rows_[place]], Int128{direction} * days);
    const auto is_before = [&](Row row) {
      if (keys.flags[row] != 0) return sort.nulls_first;
      const Int128 distance = (keys.cells[row] - keys.cells[rows_[place]]) * direction;
      return is_end ? distance <= offset : distance < offset;
    };
    return std::ranges::partition_point(rows_, is_before) - rows_.begin();
  }

  const WindowPlan& plan_;
  const Relation& input_;
  Rows rows_;
  std::vector<Range> peers_;  // By place: the rows that are equal in the order.
};

Type type_of(const Call& call, Type values) {
  const bool counts =
      call.function < WindowFunction::nth_value || (call.function == WindowFunction::fold && call.fold == Fold::count);
  return counts ? Type() : values;
}

Result<Values> new_result(const Call& call, const Relation& input, Work& work) {
  const Values* const values = call.function >= WindowFunction::nth_value ? &input[call.column] : nullptr;
  if (call.function == WindowFunction::fold) TH_TRY(check_values(*values));
  Values out = TH_TRY(work.new_column(type_of(call, values != nullptr ? values->type : Type()), input.rows));
  out.cells.resize(input.rows);
  out.flags.resize(input.rows);
  if (values != nullptr && out.type.kind == Kind::text) out.texts = values->texts;
  return out;
}

}  // namespace

std::optional<Type> result_type(const WindowPlan& plan, const Call& call, std::span<const Type> columns) {
  const auto is_column = [&](std::uint32_t column) { return column < columns.size(); };
  const auto is_key = [&](SortKey key) { return is_column(key.column) && !key.is_quotient; };
  const bool measures = !call.frame.by_rows && (call.frame.start.value_or(0) != 0 || call.frame.end.value_or(0) != 0);
  if (!std::ranges::all_of(plan.partitions, is_column) || !std::ranges::all_of(plan.sorts, is_key) ||
      !is_column(call.column) || call.function > WindowFunction::fold ||
      (call.fold == Fold::quotient_sum ? columns[call.column].kind != Kind::text : call.fold > Fold::max) ||
      call.number < (call.function == WindowFunction::ntile ? 1 : 0) ||
      (measures && (plan.sorts.size() != 1 || columns[plan.sorts[0].column].kind == Kind::text)) ||
      (call.fold == Fold::sum && !columns[call.column].is_number()))
    return std::nullopt;
  return type_of(call, columns[call.column]);
}

Result<Relation> add_windows(const WindowPlan& plan, Relation input, Work& work) {
  std::vector<SortKey> keys;
  for (const std::uint32_t column : plan.partitions) keys.push_back({column});
  std::ranges::copy(plan.sorts, std::back_inserter(keys));
  const std::vector<Row> order = TH_TRY(sorted_rows(input, keys, work));
  keys.resize(plan.partitions.size());
  std::vector<Values> results;
  for (const Call& call : plan.calls) results.push_back(TH_TRY(new_result(call, input, work)));
  TH_TRY(work.hold(input.rows * 2 * sizeof(Range)));
  std::vector<TextList> texts(results.size());
  Partition partition(plan, input);
  for (Rows rest = order; !rest.empty();) {
    const auto is_other = [&](Row row) { return compare_rows(input, keys, rest[0], row) != 0; };
    const std::size_t size = std::ranges::find_if(rest, is_other) - rest.begin();
    partition.open(rest.first(size));
    for (std::size_t at = 0; at < results.size(); ++at)
      TH_TRY(partition.run(plan.calls[at], results[at], texts[at], work));
    rest = rest.subspan(size);
  }
  for (std::size_t at = 0; at < results.size(); ++at) {
    if (plan.calls[at].function == WindowFunction::fold && plan.calls[at].fold == Fold::quotient_sum)
      results[at].texts = std::make_shared<const TextList>(std::move(texts[at]));
    input.add(std::move(results[at]));
  }
  return input;
}

}  // namespace th::query
