#include "query/run/row_stage.h"

#include <absl/container/inlined_vector.h>

#include <map>
#include <numeric>
#include <queue>
#include <ranges>
#include <set>

#include "base/contains.h"
#include "base/memory_account.h"
#include "query/run/composite_keys.h"
#include "query/run/first_pairs.h"
#include "query/run/keys.h"
#include "query/run/prepared_rows.h"
#include "query/run/row_evaluator.h"
#include "query/run/term_loops.h"
#include "query/run/text_extremes.h"
#include "tallyhost/abi/real_sum.h"

namespace th::query {
namespace {

using Column = Cells<std::int64_t>;
using Places = std::span<const std::uint16_t>;

constexpr auto kOnes = [] {
  std::array<std::int64_t, abi::kChunkRows> ones{};
  ones.fill(1);
  return ones;
}();
constexpr auto kEveryPlace = [] {
  std::array<std::uint16_t, abi::kChunkRows> places{};
  std::iota(places.begin(), places.end(), 0);
  return places;
}();

constexpr std::uint64_t kUnitsOfAnEmit = 8;
constexpr std::uint64_t kUnleasedBytes = 1_MiB;  // As for a worker's other small buffers.

bool is_real_sum(const RowPlan& plan, RowPlan::Measure measure) {
  return measure.fold == Fold::sum && plan.terms[measure.term].type.is_float();
}

abi::KeyKind key_kind_of(const RowPlan& plan, const RowPlan::Tally& tally) {
  const bool by_bytes = tally.composite || (!tally.keys.empty() && plan.terms[tally.keys[0]].type.kind == Kind::text);
  return by_bytes ? abi::KeyKind::bytes : abi::KeyKind::integer;
}

// In which the inputs of the terms arrive.
std::vector<abi::ColumnType> cell_types(const RowPlan& plan) {
  using enum abi::ColumnType;
  std::vector<abi::ColumnType> types;
  if (plan.by_partition->steps.empty()) {
    std::ranges::transform(plan.columns, std::back_inserter(types), &abi::ColumnUse::type);
    return types;
  }
  for (const Type type : input_types(plan).value_or(std::vector<Type>()))
    types.push_back(type.kind == Kind::text ? string : type.is_float() ? float64 : int64);
  return types;
}

std::vector<TermId> outputs_of(const RowPlan& plan) {
  std::set<TermId> outputs;
  for (const RowPlan::Tally& tally : plan.tallies) {
    outputs.insert(tally.keys.begin(), tally.keys.end());
    for (const RowPlan::Measure measure : tally.measures) outputs.insert(measure.term);
  }
  return {outputs.begin(), outputs.end()};
}

// Arrays that last for one batch, and whose memory is used again for the next.
template <class T>
class Arrays {
 public:
  T* take() {
    if (used_ == arrays_.size()) arrays_.push_back(std::make_unique_for_overwrite<T[]>(abi::kChunkRows));
    return arrays_[used_++].get();
  }
  void free_all() { used_ = 0; }

 private:
  std::vector<std::unique_ptr<T[]>> arrays_;
  std::size_t used_ = 0;
};

// Of a batch, from its first on. There is one.
bool are_all(Places rows) { return rows.back() + 1U == rows.size(); }

template <class Stored, class T, class Convert>
const T* take(const Stored* values, Places rows, Arrays<T>& arrays, Convert convert) {
  T* const out = arrays.take();
  if (are_all(rows)) {
    std::transform(values, values + rows.size(), out, convert);
  } else {
    std::ranges::transform(rows, out, [=](std::uint16_t row) { return convert(values[row]); });
  }
  return out;
}

class RowRun {
 public:
  RowRun(const RowPlan& plan, EmitSink& sink, const Allowance& allowance)
      : plan_(plan),
        sink_(sink),
        budget_(allowance.budget),
        meter_(allowance),
        condition_(plan.terms, plan.where ? std::vector{*plan.where} : std::vector<TermId>(), meter_),
        evaluator_(plan.terms, outputs_of(plan), meter_),
        types_(cell_types(plan)),
        cells_(types_.size()),
        inputs_(types_.size()),
        first_codes_(types_.size()) {
    // A real has two limbs, and a column of Emitted has room for one a row.
    if (std::ranges::any_of(plan.tallies[0].measures, [&](auto each) { return is_real_sum(plan, each); }))
      batch_rows_ /= 2;
    arrays_bytes_ = (condition_.needed().size() + evaluator_.needed().size() + plan.tallies[0].measures.size() +
                     2 * plan.tallies.size()) *
                    12 * abi::kChunkRows;
    arrays_bytes_ += fraction_bytes(plan.terms, abi::kChunkRows);
  }

  Result<> run(ColumnSource& source) {
    TH_TRY(hold(0));
    while (TH_TRY(source.next_partition())) {
      meter_.restart_cpu_limit();
      counted_.clear();
      std::uint64_t partition_rows = 0;
      while (const std::uint32_t rows = TH_TRY(source.next_columns(0, cells_))) {
        if ((partition_rows += rows) > budget_.rows) return too_many_rows(budget_);
        for (std::uint32_t first = 0; first < rows; first += batch_rows_)
          TH_TRY(run_batch(first, std::min(rows - first, batch_rows_), /*is_chunk=*/rows <= batch_rows_));
      }
      for (auto& [tally, extremes] : extremes_) TH_TRY(emit_extremes(tally, extremes));
    }
    return {};
  }

 private:
  Result<> hold(std::uint64_t key_bytes) {
    std::uint64_t size_bytes = arrays_bytes_ + key_bytes + best_scores_.size() * sizeof(std::int64_t);
    for (const auto& [measure, pairs] : counted_) size_bytes += pairs.size_bytes();
    for (const auto& [tally, extremes] : extremes_) size_bytes += extremes.size_bytes();
    size_bytes += condition_.further_bytes() + evaluator_.further_bytes();
    if (size_bytes > budget_.memory_bytes)
      return fail(Code::budget, "memory", "the query needs more than its {} bytes of memory", budget_.memory_bytes);
    return size_bytes > kUnleasedBytes ? lease_.grow_to(size_bytes) : Result<>();
  }

  Result<> run_batch(std::uint32_t first, std::uint32_t rows, bool is_chunk) {
    numbers_.free_all();
    places_.free_all();
    indexes_.free_all();
    flags_.free_all();
    keys_.clear();
    measures_.clear();
    open_dictionaries();
    Places selected = std::span(kEveryPlace).first(rows);
    if (plan_.where) {
      TH_TRY(evaluate(condition_, first, selected));
      selected = TH_TRY(keep(selected, condition_[*plan_.where], /*only_true=*/true));
      if (selected.empty()) return {};
    }
    TH_TRY(evaluate(evaluator_, first, selected));
    selected = std::span(kEveryPlace).first(selected.size());
    if (plan_.by_partition->best_rows != 0) selected = TH_TRY(keep_best(selected));
    if (selected.empty()) return {};
    made_keys_.clear();
    made_keys_.append(kNullKey);
    for (const RowPlan::Tally& tally : plan_.tallies) {
      const auto number = static_cast<std::uint32_t>(&tally - plan_.tallies.data());
      Places own = number == 0 ? selected : TH_TRY(keep(selected, evaluator_[tally.keys.back()], /*only_true=*/false));
      if (contains(plan_.by_partition->extremes, number)) own = {};
      keys_.push_back(TH_TRY(tally.composite ? composite_keys(tally, own) : simple_keys(tally, own)));
      for (const RowPlan::Measure measure : tally.measures) {
        measures_.push_back(TH_TRY(values_of(measure, own)));
        if (tally.keys.empty()) measures_.back().entries = {};
      }
    }
    dictionaries_.add(made_keys_);
    for (const std::uint32_t measure : plan_.by_partition->counted_once) TH_TRY(count_once(measure, selected));
    for (const std::uint32_t tally : plan_.by_partition->extremes) note_extremes(tally, selected);
    TH_TRY(meter_.spend(rows * (keys_.size() + measures_.size()) * kUnitsOfAnEmit));
    const bool is_by_row = is_chunk && !plan_.by_partition->is_set && has_one_each(rows);
    return sink_.add({.keys = keys_, .measures = measures_, .texts = dictionaries_.texts(), .is_by_row = is_by_row});
  }

  // Entries and values keep the order of their rows, and only a real gives a row several.
  bool has_one_each(std::uint32_t rows) const {
    return std::ranges::all_of(keys_, [=](auto keys) { return keys.empty() || keys.size() == rows; }) &&
           std::ranges::all_of(measures_, [=](const EmittedValues& each) {
             return each.values.size() == rows && each.indexes.empty();
           });
  }

  // The strings that are lent come first, as EmittedTexts wants.
  void open_dictionaries() {
    dictionaries_.parts.clear();
    dictionaries_.codes = 0;
    for (const bool lent : {true, false}) {
      for (std::size_t at = 0; at < cells_.size(); ++at) {
        const CellColumn& cells = cells_[at];
        if (types_[at] != abi::ColumnType::string || (cells.edition != 0) != lent) continue;
        first_codes_[at] = std::exchange(dictionaries_.codes, dictionaries_.codes + cells.codes);
        dictionaries_.parts.push_back({first_codes_[at], cells.bounds, cells.text, cells.edition, cells.lexicon});
      }
    }
  }

  // Its results then lie side by side.
  Result<> evaluate(RowEvaluator& evaluator, std::uint32_t first, Places rows) {
    std::ranges::fill(inputs_, Column());
    for (const TermId id : evaluator.needed()) {
      if (plan_.terms[id].op != Op::input) continue;
      const auto input = static_cast<std::size_t>(plan_.terms[id].low.low);
      inputs_[input].values = widen(input, first, rows);
      if (const std::uint8_t* const nulls = cells_[input].nulls)
        inputs_[input].flags = are_all(rows) ? nulls + first : take(nulls + first, rows, flags_, std::identity());
    }
    TH_TRY(evaluator.run(inputs_, rows.size(), dictionaries_));
    return hold(0);
  }

  const std::int64_t* widen(std::size_t input, std::uint32_t first, Places rows) {
    const CellColumn& cells = cells_[input];
    const auto from = [&]<class Stored>(Stored /*kind*/) { return static_cast<const Stored*>(cells.values) + first; };
    switch (types_[input]) {
      case abi::ColumnType::int32:
        return take(from(std::int32_t()), rows, numbers_, std::identity());
      case abi::ColumnType::boolean:
        return take(from(std::uint8_t()), rows, numbers_, std::identity());
      case abi::ColumnType::float64: {
        if (!are_all(rows)) return take(from(double()), rows, numbers_, cell_of);
        std::int64_t* const out = numbers_.take();
        cells_of_reals({from(double()), rows.size()}, out);
        return out;
      }
      case abi::ColumnType::string: {
        const auto shifted = [base = first_codes_[input]](std::uint32_t code) { return base + code; };
        return cells.has_wide_codes() ? take(from(std::uint32_t()), rows, numbers_, shifted)
                                      : take(from(std::uint16_t()), rows, numbers_, shifted);
      }
      default:
        return are_all(rows) ? from(std::int64_t()) : take(from(std::int64_t()), rows, numbers_, std::identity());
    }
  }

  // Those of the rows whose cell is not null, or is true.
  Result<Places> keep(Places rows, Column column, bool only_true) {
    if (!only_true && !column.may_have_flags()) return rows;
    std::uint16_t* const kept = places_.take();
    std::size_t count = 0;
    std::uint8_t flags = 0;
    for (const std::uint16_t row : rows) {
      kept[count] = row;
      count += column.flags[row] == 0 && (!only_true || column.values[row] != 0) ? 1 : 0;
      flags |= column.flags[row];
    }
    if ((flags & kOverflow) != 0) return overflow();
    return count == rows.size() ? rows : Places(kept, count);
  }

  // Leaves out rows that enough others have beaten, before their keys are made.
  Result<Places> keep_best(Places rows) {
    const TermId id = plan_.tallies[0].measures[0].term;
    const Column scores = evaluator_[id];
    std::uint16_t* const kept = places_.take();
    std::size_t count = 0;
    // The later rows of a scan are the likelier to win.
    for (const std::uint16_t row : rows | std::views::reverse) {
      if ((scores.flags[row] & kOverflow) != 0) return overflow();
      const std::int64_t score = comparable(scores.values[row], plan_.terms[id].type);
      const bool is_full = best_scores_.size() == plan_.by_partition->best_rows;
      if (is_full && (scores.flags[row] != 0 || score < best_scores_.top())) continue;
      kept[rows.size() - ++count] = row;
      if (scores.flags[row] != 0 || (is_full && score == best_scores_.top())) continue;
      if (is_full) best_scores_.pop();
      best_scores_.push(score);
    }
    return Places(kept + rows.size() - count, count);
  }

  // Turns the ones of a count into zeros for the values that their group has had in this partition.
  Result<> count_once(std::uint32_t measure, Places rows) {
    const RowPlan::Tally& tally = plan_.tallies[0];
    const TermId id = tally.measures[measure].term;
    const abi::KeyKind kind = plan_.terms[id].type.kind == Kind::text ? abi::KeyKind::bytes : abi::KeyKind::integer;
    const Places valued = TH_TRY(keep(rows, evaluator_[id], /*only_true=*/false));
    if (valued.empty()) return {};
    std::int64_t* const firsts = numbers_.take();
    counted_.try_emplace(measure, key_kind_of(plan_, tally), kind)
        .first->second.mark(keys_[0], measures_[measure].entries, gather(id, valued),
                            std::span(kEveryPlace).first(valued.size()), dictionaries_.texts(), firsts);
    measures_[measure].values = {firsts, valued.size()};
    return hold(0);
  }

  void note_extremes(std::uint32_t tally, Places rows) {
    const Column column = evaluator_[plan_.tallies[tally].keys.back()];
    const EmittedTexts texts = dictionaries_.texts();
    TextExtremes& extremes = extremes_[tally];
    for (std::size_t at = 0; at < rows.size(); ++at) {
      if (column.flags[rows[at]] == 0)
        extremes.add(keys_[0].empty() ? "" : texts[keys_[0][at]], texts[column.values[rows[at]]]);
    }
  }

  // At the end of a partition.
  Result<> emit_extremes(std::uint32_t number, TextExtremes& extremes) {
    const RowPlan::Tally& tally = plan_.tallies[number];
    made_keys_.clear();
    TH_TRY(extremes.drain([&](std::string_view group, std::string_view text) {
      std::string& bytes = made_keys_.bytes().append(group);
      if (tally.composite && plan_.terms[tally.keys.back()].nullable) bytes += '\0';
      tally.composite ? append_key_text(bytes, text) : void(bytes += text);
      return made_keys_.end_text() + 1 < abi::kChunkRows ? Result<>() : emit_made_keys(number);
    }));
    return emit_made_keys(number);
  }

  Result<> emit_made_keys(std::uint32_t tally) {
    const std::size_t count = made_keys_.size();
    std::vector<std::int64_t> codes(kEveryPlace.begin(), kEveryPlace.begin() + count);
    keys_.assign(plan_.tallies.size(), {});
    keys_[tally] = codes;
    measures_.clear();
    for (const RowPlan::Tally& each : plan_.tallies) {
      measures_.resize(measures_.size() + each.measures.size());
      if (&each == &plan_.tallies[tally])
        measures_.back() = {std::span(kOnes).first(count), std::span(kEveryPlace).first(count)};
    }
    Dictionaries made;
    made.add(made_keys_);
    TH_TRY(sink_.add({keys_, measures_, made.texts()}));
    made_keys_.clear();
    return {};
  }

  std::span<const std::int64_t> gather(TermId id, Places rows) {
    const std::int64_t* const values = evaluator_[id].values;
    const Type type = plan_.terms[id].type;
    if (rows.data() == kEveryPlace.data() && !type.is_float()) return {values, rows.size()};
    std::int64_t* const out = numbers_.take();
    std::ranges::transform(rows, out, [=](std::uint16_t row) { return comparable(values[row], type); });
    return {out, rows.size()};
  }

  Result<std::span<const std::int64_t>> simple_keys(const RowPlan::Tally& tally, Places rows) {
    if (tally.keys.empty()) return {};
    const Column column = evaluator_[tally.keys[0]];
    if (TH_TRY(keep(rows, column, /*only_true=*/false)).size() == rows.size()) return gather(tally.keys[0], rows);
    const std::int64_t null_code = dictionaries_.codes;
    std::int64_t* const out = numbers_.take();
    std::ranges::transform(rows, out,
                           [&](auto row) { return column.flags[row] != 0 ? null_code : column.values[row]; });
    return std::span(out, rows.size());
  }

  Result<std::span<const std::int64_t>> composite_keys(const RowPlan::Tally& tally, Places rows) {
    const bool follows_group = &tally != plan_.tallies.data() && tally.keys.size() == 1;
    absl::InlinedVector<CompositeKeys::Part, 8> parts;
    for (const RowPlan::Tally* const each : {follows_group ? plan_.tallies.data() : nullptr, &tally}) {
      for (const TermId id : each != nullptr ? std::span(each->keys) : std::span<const TermId>())
        parts.push_back({&plan_.terms[id], evaluator_[id],
                         contains(plan_.by_partition->descending, static_cast<std::uint32_t>(parts.size()))});
    }
    std::int64_t* const codes = numbers_.take();
    TH_TRY(CompositeKeys(parts, follows_group, dictionaries_.texts())
               .spell(rows, made_keys_, codes, [this](std::size_t key_bytes) { return hold(key_bytes); }));
    TH_TRY(meter_.spend(made_keys_.bytes().size()));
    return std::span(codes, rows.size());
  }

  // A count or an exact sum may as well add a zero for a null. Unless those are nearly all, that is the faster.
  std::optional<EmittedValues> with_zeros(RowPlan::Measure measure, Places rows) {
    constexpr std::size_t kSparseOneIn = 16;
    const Column column = evaluator_[measure.term];
    if (measure.fold > Fold::sum || is_real_sum(plan_, measure) || !column.may_have_flags() ||
        rows.data() != kEveryPlace.data() || !plan_.by_partition->counted_once.empty())
      return std::nullopt;
    std::uint16_t valued = 0;
    std::uint8_t all_flags = 0;
    for (const std::uint8_t flags : std::span(column.flags, rows.size())) {
      valued += flags == 0 ? 1 : 0;
      all_flags |= flags;
    }
    if ((all_flags & kOverflow) != 0 || valued * kSparseOneIn < rows.size()) return std::nullopt;
    const std::span values(numbers_.take(), rows.size());
    zero_flagged({measure.fold == Fold::count ? kOnes.data() : column.values, column.flags}, values);
    return EmittedValues{values, rows};
  }

  Result<EmittedValues> values_of(RowPlan::Measure measure, Places rows) {
    if (const std::optional<EmittedValues> all = with_zeros(measure, rows)) return *all;
    const Column column = evaluator_[measure.term];
    const Places valued = TH_TRY(keep(rows, column, /*only_true=*/false));
    const Places entries = places_among(rows, valued);
    if (measure.fold == Fold::count) return EmittedValues{std::span(kOnes).first(valued.size()), entries};
    if (!is_real_sum(plan_, measure)) return EmittedValues{gather(measure.term, valued), entries};
    std::int64_t* const values = numbers_.take();
    std::uint16_t* const places = places_.take();
    std::int32_t* const indexes = indexes_.take();
    std::size_t count = 0;
    for (std::size_t at = 0; at < valued.size(); ++at) {
      abi::RealSum::split(real_of(column.values[valued[at]]), [&](std::int32_t limb, std::int64_t value) {
        values[count] = value;
        places[count] = entries[at];
        indexes[count++] = limb;
      });
    }
    return EmittedValues{{values, count}, {places, count}, {indexes, count}};
  }

  // Where each of `some` stands in `all`.
  Places places_among(Places all, Places some) {
    if (some.size() == all.size()) return std::span(kEveryPlace).first(all.size());
    if (all.data() == kEveryPlace.data()) return some;
    std::uint16_t* const places = places_.take();
    for (std::size_t at = 0, found = 0; found < some.size(); ++at) {
      places[found] = static_cast<std::uint16_t>(at);
      found += all[at] == some[found] ? 1 : 0;
    }
    return {places, some.size()};
  }

  const RowPlan& plan_;
  EmitSink& sink_;
  const abi::Budget& budget_;
  Meter meter_;
  RowEvaluator condition_;
  RowEvaluator evaluator_;  // For the rows that pass.
  std::uint32_t batch_rows_ = abi::kChunkRows;
  std::uint64_t arrays_bytes_ = 0;
  MemoryAccount::Lease lease_;
  const std::vector<abi::ColumnType> types_;
  std::vector<CellColumn> cells_;
  std::priority_queue<std::int64_t, std::vector<std::int64_t>, std::greater<>> best_scores_;
  std::map<std::uint32_t, FirstPairs> counted_;     // By measure, of the current partition.
  std::map<std::uint32_t, TextExtremes> extremes_;  // Likewise by tally.

  // Of the current batch.
  std::vector<Column> inputs_;
  std::vector<std::uint32_t> first_codes_;  // Of those that are texts.
  Dictionaries dictionaries_;
  TextList made_keys_;  // Their codes follow all others, and the first is the key of a null.
  Arrays<std::int64_t> numbers_;
  Arrays<std::uint16_t> places_;
  Arrays<std::int32_t> indexes_;
  Arrays<std::uint8_t> flags_;
  std::vector<std::span<const std::int64_t>> keys_;
  std::vector<EmittedValues> measures_;
};

bool is_sound(const RowPlan& plan) {
  const std::optional<std::vector<Type>> inputs = input_types(plan);
  const auto is_term = [&](TermId id) { return id < plan.terms.size(); };
  const auto is_tally = [&](const RowPlan::Tally& tally) {
    const bool may_be_scalar = &tally == plan.tallies.data() && !tally.composite && tally.ranking == abi::Ranking::none;
    return std::ranges::all_of(tally.keys, is_term) && (may_be_scalar || !tally.keys.empty()) &&
           (tally.composite || tally.keys.size() <= 1) && !tally.measures.empty() &&
           tally.measures.size() <= abi::kMaxTallyColumns &&
           std::ranges::all_of(tally.measures, is_term, &RowPlan::Measure::term) &&
           (&tally == plan.tallies.data() || (tally.measures.size() <= 2 && tally.measures[0].fold == Fold::count &&
                                              !is_real_sum(plan, tally.measures.back())));
  };
  const auto is_count = [&](std::uint32_t at) {
    return at < plan.tallies[0].measures.size() && plan.tallies[0].measures[at].fold == Fold::count;
  };
  const auto has_texts = [&](std::uint32_t at) {
    return at > 0 && at < plan.tallies.size() && plan.terms[plan.tallies[at].keys.back()].type.kind == Kind::text &&
           plan.tallies[at].measures.size() == 1 && plan.tallies[0].composite == !plan.tallies[0].keys.empty();
  };
  return inputs && are_sound(plan.terms, *inputs) && (!plan.where || is_term(*plan.where)) && !plan.tallies.empty() &&
         plan.tallies.size() <= abi::kMaxTallies && std::ranges::all_of(plan.tallies, is_tally) &&
         std::ranges::all_of(plan.by_partition->counted_once, is_count) &&
         std::ranges::all_of(plan.by_partition->extremes, has_texts) &&
         (plan.by_partition->is_set || plan.by_partition.is_left_out());
}

}  // namespace

Result<abi::Stage> describe(const RowPlan& plan) {
  if (!is_sound(plan)) return fail(Code::failed, "bad_plan", "the plan of a query is malformed");
  const bool by_key = plan.by_partition->has_windows();
  abi::Stage stage{
      .name = "query", .shape = plan.by_partition->is_set ? abi::Shape::key : abi::Shape::row, .functions = {0}};
  const auto add_input = [&](const std::string& table) {
    const std::span<const abi::ColumnUse> columns = columns_of_input(plan, stage.inputs.size());
    stage.inputs.push_back(
        {.table = table, .columns = {columns.begin(), columns.end()}, .grouped = by_key, .keys_ascend = by_key});
  };
  add_input(plan.table);
  if (!plan.by_partition->second_table.empty()) add_input(plan.by_partition->second_table);
  for (const RowPlan::Tally& tally : plan.tallies) {
    abi::TallyLayout layout{stage.tallies.empty() ? "groups" : "distinct", key_kind_of(plan, tally), tally.ranking,
                            tally.keys.empty()};
    for (const RowPlan::Measure measure : tally.measures) {
      const abi::Merge merge = measure.fold == Fold::min   ? abi::Merge::min
                               : measure.fold == Fold::max ? abi::Merge::max
                                                           : abi::Merge::sum;
      layout.columns.push_back({merge, is_real_sum(plan, measure)});
    }
    stage.tallies.push_back(std::move(layout));
  }
  return stage;
}

Result<> run_rows(const RowPlan& plan, ColumnSource& source, EmitSink& sink, const Allowance& allowance) {
  if (plan.by_partition->steps.empty()) return RowRun(plan, sink, allowance).run(source);
  return RowRun(plan, sink, allowance).run(*prepared_rows(plan, source, allowance));
}

}  // namespace th::query
