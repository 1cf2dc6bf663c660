#include "query/run/reducer.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>

#include "base/memory_account.h"
#include "ingest/formats/cell_text.h"
#include "ingest/formats/timestamps.h"
#include "query/run/evaluator.h"
#include "query/run/keys.h"
#include "tallyhost/abi/rank.h"
#include "tallyhost/abi/real_sum.h"

namespace th::query {
namespace {

constexpr std::uint64_t kUnitsOfACell = 20;
constexpr std::uint64_t kUnleasedBytes = 1_MiB;  // As for a worker's other small buffers.

// A value for each group.
struct Values {
  std::vector<Int128> values;
  std::vector<std::uint8_t> flags;

  void append(std::optional<Int128> value) {
    values.push_back(value.value_or(0));
    flags.push_back(value ? 0 : kNull);
  }
};

void append_value(std::string& out, Type type, Int128 value, const EmittedTexts& texts) {
  const auto narrow = static_cast<std::int64_t>(value);
  if (type.kind == Kind::exact) return append_decimal(out, value, type.scale);
  if (type.kind == Kind::text) return append_json(out, {.type = ColumnType::string}, texts[narrow]);
  if (type.kind == Kind::boolean) return append_json(out, {.type = ColumnType::boolean}, narrow);
  if (type.kind == Kind::time) return append_json(out, {.type = ColumnType::timestamp}, narrow);
  if (type.is_float())
    return append_json(out, {.type = ColumnType::float64}, std::isfinite(real_of(value)) ? real_of(value) : Value());
  const std::string time = format_timestamp(narrow);
  append_json(out, {.type = ColumnType::string}, std::string_view(time).substr(0, time.find('T')));
}

struct Division {
  TermId numerator = 0;
  TermId denominator = 0;
};

// The exact numbers of which a term is the quotient wherever it is not null.
std::optional<Division> division_of(std::span<const Term> terms, TermId id) {
  const Term& term = terms[id];
  if (term.op == Op::choose && terms[term.args[2]].op == Op::null) return division_of(terms, term.args[1]);
  if (term.op == Op::to_real) return division_of(terms, term.args[0]);
  if (term.op != Op::divide) return std::nullopt;
  const auto operand = [&](TermId arg) { return terms[arg].op == Op::to_real ? terms[arg].args[0] : arg; };
  const Division division{operand(term.args[0]), operand(term.args[1])};
  const auto is_exact = [&](TermId part) { return terms[part].type.kind == Kind::exact; };
  return is_exact(division.numerator) && is_exact(division.denominator) ? std::optional(division) : std::nullopt;
}

class Reducer {
 public:
  Reducer(const RowPlan& rows, const GroupPlan& plan, std::span<const abi::TallyView> partial,
          const Allowance& allowance)
      : rows_(rows),
        plan_(plan),
        partial_(partial),
        budget_(allowance.budget),
        meter_(allowance),
        evaluator_(plan.terms, meter_),
        keys_(rows.tallies[0].keys),
        listed_(partial.empty() ? 0 : partial[0].size()),
        groups_(keys_.empty() ? 1 : listed_) {
    for (const GroupPlan::Sort& sort : plan.sorts) divisions_.push_back(division_of(plan.terms, sort.term));
  }

  Result<std::string> run() {
    TH_TRY(hold(0));
    TH_TRY(read_keys());
    for (const GroupPlan::Aggregate& aggregate : plan_.aggregates)
      inputs_.push_back(TH_TRY(aggregate.tally == 0 ? read_measure(aggregate) : fold_distinct(aggregate)));
    TH_TRY(evaluate());
    std::vector<std::uint32_t> chosen = TH_TRY(select());
    TH_TRY(sort(chosen));
    const std::span<const std::uint32_t> rest = std::span(chosen).subspan(std::min(plan_.offset, chosen.size()));
    return print(rest.first(std::min(plan_.limit, rest.size())));
  }

 private:
  Result<> hold(std::uint64_t text_bytes) {
    const std::uint64_t divisions = std::ranges::count_if(divisions_, [](auto each) { return each.has_value(); });
    const std::uint64_t columns =
        keys_.size() + plan_.aggregates.size() + plan_.sorts.size() + 2 * divisions + plan_.outputs.size() + 1;
    const std::uint64_t batch = std::min<std::uint64_t>(groups_, abi::kChunkRows);
    const std::uint64_t cells = groups_ * columns + batch * plan_.terms.size();
    const std::uint64_t size_bytes = cells * (sizeof(Int128) + 1) + fraction_bytes(plan_.terms, batch) + text_bytes;
    if (size_bytes > budget_.memory_bytes) {
      return fail(Code::budget, "memory", "the query's {} groups need more than its {} bytes of memory", groups_,
                  budget_.memory_bytes);
    }
    return size_bytes > kUnleasedBytes ? lease_.grow_to(size_bytes) : Result<>();
  }

  std::optional<Int128> take_part(std::string_view& key, const Term& term) {
    if (term.nullable && take_key_null(key)) return std::nullopt;
    if (term.type.kind != Kind::text) return take_key_number(key);
    take_key_text(key, texts_.bytes());
    return texts_.end_text();
  }

  std::optional<Int128> simple_key(const abi::TallyView& tally, std::size_t row) {
    if (tally.header.key_kind == abi::KeyKind::integer) return tally.keys.narrow(row);
    return tally.bytes_key(row) != kNullKey ? std::optional(texts_.append(tally.bytes_key(row))) : std::nullopt;
  }

  Result<> read_keys() {
    inputs_.resize(keys_.size());
    for (std::size_t row = 0; row < listed_ && !keys_.empty(); ++row) {
      TH_TRY(meter_.spend(keys_.size() * kUnitsOfACell));
      if (!rows_.tallies[0].composite) {
        inputs_[0].append(simple_key(partial_[0], row));
        continue;
      }
      std::string_view key = partial_[0].bytes_key(row);
      for (std::size_t at = 0; at < keys_.size(); ++at) inputs_[at].append(take_part(key, rows_.terms[keys_[at]]));
    }
    return {};
  }

  Result<Values> read_measure(const GroupPlan::Aggregate& aggregate) {
    Values read;
    for (std::size_t row = 0; row < listed_; ++row) {
      const abi::ColumnView& column = partial_[0].columns[aggregate.measure];
      TH_TRY(meter_.spend(column.header.sparse ? abi::RealSum::kLimbs * kUnitsOfACell : kUnitsOfACell));
      const Int128 value = column.header.sparse ? ordered(real_sum(column, row))
                                                : value_of(column.header.merge, column.values.wide(row));
      read.append(value != abi::kNoValue ? std::optional(value) : std::nullopt);
    }
    if (listed_ < groups_) read.append(aggregate.fold <= Fold::sum ? std::optional(0) : std::nullopt);
    return read;
  }

  static double real_sum(const abi::ColumnView& column, std::size_t row) {
    abi::RealSum::Limbs limbs{};
    for (auto [at, end] = column.ends.extent(row); at < end; ++at)
      limbs[static_cast<std::size_t>(column.indexes.narrow(at)) % limbs.size()] = column.values.wide(at).value();
    return abi::RealSum::value(limbs);
  }

  // A group that a ranking has left out is passed over.
  Result<Values> fold_distinct(const GroupPlan::Aggregate& aggregate) {
    const bool adds = aggregate.fold <= Fold::sum;
    Values folded{std::vector<Int128>(groups_), std::vector<std::uint8_t>(groups_, adds ? 0 : kNull)};
    if (partial_.empty()) return folded;
    const abi::TallyView& tally = partial_[aggregate.tally];
    const Term& term = rows_.terms[rows_.tallies[aggregate.tally].keys.back()];
    absl::flat_hash_map<std::string_view, std::size_t> by_key;
    for (std::size_t row = 0; row < listed_ && !keys_.empty(); ++row) by_key[partial_[0].bytes_key(row)] = row;
    for (std::size_t row = 0; row < tally.size(); ++row) {
      TH_TRY(meter_.spend((keys_.size() + 1) * kUnitsOfACell));
      std::string_view rest = keys_.empty() ? "" : tally.bytes_key(row);
      const auto found = by_key.find(take_group(rest));
      if (found == by_key.end() && !keys_.empty()) continue;
      const std::size_t group = keys_.empty() ? 0 : found->second;
      Int128& total = folded.values[group];
      const Int128 value = aggregate.fold == Fold::count ? 1
                           : keys_.empty()               ? simple_key(tally, row).value_or(0)
                                                         : take_part(rest, term).value_or(0);
      if (adds) {
        total += value;
      } else if (std::exchange(folded.flags[group], 0) != 0 ||
                 is_less(value, total, term) == (aggregate.fold == Fold::min)) {
        total = value;
      }
    }
    TH_TRY(hold(texts_.bytes().size()));
    return folded;
  }

  std::string_view take_group(std::string_view& key) const {
    const std::string_view whole = key;
    for (const TermId id : keys_) {
      std::string text;
      if (rows_.terms[id].nullable && take_key_null(key)) continue;
      rows_.terms[id].type.kind == Kind::text ? take_key_text(key, text) : void(take_key_number(key));
    }
    return whole.substr(0, whole.size() - key.size());
  }

  bool is_less(Int128 a, Int128 b, const Term& term) const {
    const std::array own{texts_.from(0)};
    return compare(a, b, term.type, {own, texts_.size()}) < 0;
  }

  static std::strong_ordering compare(Int128 a, Int128 b, Type type, const EmittedTexts& texts) {
    if (type.kind != Kind::text) return a <=> b;
    return texts[static_cast<std::int64_t>(a)] <=> texts[static_cast<std::int64_t>(b)];
  }

  Result<> evaluate() {
    std::vector<TermId> wanted;
    if (plan_.having) wanted.push_back(*plan_.having);
    for (const GroupPlan::Sort& sort : plan_.sorts) wanted.push_back(sort.term);
    for (const std::optional<Division>& division : divisions_) {
      if (division) wanted.insert(wanted.end(), {division->numerator, division->denominator});
    }
    for (const GroupPlan::Output& output : plan_.outputs) wanted.push_back(output.term);
    results_.resize(plan_.terms.size());
    std::vector<Cells<Int128>> batch(inputs_.size());
    for (std::size_t first = 0; first < groups_; first += abi::kChunkRows) {
      const std::size_t count = std::min<std::size_t>(groups_ - first, abi::kChunkRows);
      for (std::size_t at = 0; at < batch.size(); ++at)
        batch[at] = {&inputs_[at].values[first], &inputs_[at].flags[first]};
      dictionaries_ = {};
      dictionaries_.add(texts_);
      TH_TRY(evaluator_.run(batch, count, dictionaries_));
      for (const TermId id : wanted) {
        auto& [values, flags] = results_[id];
        if (values.size() > first) continue;
        for (const Int128 cell : std::span(evaluator_[id].values, count))
          values.push_back(comparable(cell, plan_.terms[id].type));
        flags.insert(flags.end(), evaluator_[id].flags, evaluator_[id].flags + count);
      }
    }
    return {};
  }

  Result<std::vector<std::uint32_t>> select() const {
    std::vector<std::uint32_t> chosen;
    for (std::uint32_t group = 0; group < groups_; ++group) {
      const Values* const having = plan_.having ? &results_[*plan_.having] : nullptr;
      if (having != nullptr && (having->flags[group] & kOverflow) != 0) return overflow();
      if (having != nullptr && (having->flags[group] != 0 || having->values[group] == 0)) continue;
      for (const GroupPlan::Sort& sort : plan_.sorts) {
        if ((results_[sort.term].flags[group] & kOverflow) != 0) return overflow();
      }
      chosen.push_back(group);
    }
    return chosen;
  }

  abi::Score score_of(Division division, std::uint32_t group) const {
    return abi::score_of(by_ratio_, results_[division.numerator].values[group],
                         results_[division.denominator].values[group]);
  }

  // A quotient sorts by its exact value, as hosts rank it. By its float, a LIMIT would change which group is first.
  std::weak_ordering compare_groups(std::size_t sort, std::uint32_t a, std::uint32_t b) const {
    if (const std::optional<Division>& division = divisions_[sort]) {
      const abi::Score one = score_of(*division, a);
      const abi::Score other = score_of(*division, b);
      if (one.denominator != 0 && other.denominator != 0) return one <=> other;
    }
    const TermId term = plan_.sorts[sort].term;
    return compare(results_[term].values[a], results_[term].values[b], plan_.terms[term].type, dictionaries_.texts());
  }

  bool comes_before(std::uint32_t a, std::uint32_t b) const {
    for (std::size_t at = 0; at < plan_.sorts.size(); ++at) {
      const auto [term, descending, nulls_first] = plan_.sorts[at];
      const std::vector<std::uint8_t>& flags = results_[term].flags;
      if (flags[a] != flags[b]) return (flags[a] != 0) == nulls_first;
      if (flags[a] != 0) continue;
      const auto order = compare_groups(at, a, b);
      if (order != 0) return (order < 0) != descending;
    }
    const abi::TallyView& tally = partial_[0];
    if (tally.header.key_kind == abi::KeyKind::bytes) return tally.bytes_key(a) < tally.bytes_key(b);
    return tally.keys.narrow(a) < tally.keys.narrow(b);
  }

  // A merge sort, so that the meter can stop it.
  Result<> sort(std::vector<std::uint32_t>& chosen) {
    constexpr std::ptrdiff_t kRun = 256;
    const auto before = std::bind_front(&Reducer::comes_before, this);
    const auto at = [&](std::ptrdiff_t place) { return chosen.begin() + std::min(place, std::ssize(chosen)); };
    for (std::ptrdiff_t width = kRun; width == kRun || width / 2 < std::ssize(chosen); width *= 2) {
      for (std::ptrdiff_t first = 0; first < std::ssize(chosen); first += width) {
        width == kRun ? std::sort(at(first), at(first + width), before)
                      : std::inplace_merge(at(first), at(first + width / 2), at(first + width), before);
        TH_TRY(meter_.spend((at(first + width) - at(first)) * (plan_.sorts.size() + 1) * kUnitsOfACell));
      }
    }
    return {};
  }

  Result<std::string> print(std::span<const std::uint32_t> chosen) {
    std::vector<std::string> openings;
    for (const GroupPlan::Output& output : plan_.outputs) {
      std::string& opening = openings.emplace_back(openings.empty() ? "{" : ",");
      append_json(opening, {.type = ColumnType::string}, output.name);
      opening += ':';
    }
    std::string out = R"({"rows":[)";
    for (const std::uint32_t& group : chosen) {
      const std::size_t start = out.size();
      if (&group != chosen.data()) out += ',';
      for (std::size_t at = 0; const GroupPlan::Output& output : plan_.outputs) {
        const auto& [values, flags] = results_[output.term];
        if ((flags[group] & kOverflow) != 0) return overflow();
        out += openings[at++];
        flags[group] != 0 ? void(out += "null")
                          : append_value(out, plan_.terms[output.term].type, values[group], dictionaries_.texts());
      }
      out += '}';
      if (out.size() > budget_.partial_bytes)
        return fail(Code::budget, "partial_bytes", "the answer exceeds {} bytes; give a LIMIT", budget_.partial_bytes);
      TH_TRY(hold(texts_.bytes().size() + out.capacity()));
      TH_TRY(meter_.spend(4 * (out.size() - start)));
    }
    return out + "]}";
  }

  const RowPlan& rows_;
  const GroupPlan& plan_;
  const std::span<const abi::TallyView> partial_;
  const abi::Budget& budget_;
  Meter meter_;
  Evaluator<Int128> evaluator_;
  MemoryAccount::Lease lease_;
  const std::span<const TermId> keys_;
  const std::size_t listed_;  // In the partial.
  const std::size_t groups_;  // Without GROUP BY there is one, also of no rows.
  TextList texts_;            // Of the inputs.
  Dictionaries dictionaries_;
  std::vector<Values> inputs_;
  std::vector<Values> results_;                     // By term, for those that the plan names.
  std::vector<std::optional<Division>> divisions_;  // By sort.
  const abi::Ordering by_ratio_{.formula = abi::Formula::ratio};
};

}  // namespace

Result<std::string> reduce_groups(const RowPlan& rows, const GroupPlan& groups, std::span<const abi::TallyView> partial,
                                  const Allowance& allowance) {
  return Reducer(rows, groups, partial, allowance).run();
}

}  // namespace th::query
