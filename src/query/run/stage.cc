#include "query/run/stage.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>

#include "base/contains.h"
#include "partial/text_index.h"
#include "query/run/apart.h"
#include "query/run/folds.h"
#include "query/run/keys.h"
#include "tallyhost/abi/rank.h"

namespace th::query {
namespace {

abi::RealSum::Limbs limbs_at(const abi::ColumnView& column, std::size_t row) {
  abi::RealSum::Limbs limbs{};
  for (auto [at, end] = column.ends.extent(row); at < end; ++at)
    limbs[static_cast<std::size_t>(column.indexes.narrow(at)) % limbs.size()] = column.values.wide(at).value();
  return limbs;
}

bool is_in_order(const abi::TallyView& tally, Row a, Row b) {
  if (tally.header.key_kind == abi::KeyKind::bytes) return tally.bytes_key(a) < tally.bytes_key(b);
  return tally.keys.narrow(a) < tally.keys.narrow(b);
}

class GroupReader {
 public:
  GroupReader(const StagePlan& stage, std::span<const abi::TallyView> partial, Work& work)
      : stage_(stage),
        rows_(stage.rows),
        partial_(partial),
        work_(work),
        keys_(rows_.tallies[0].keys),
        listed_(partial.empty() ? 0 : partial[0].size()),
        groups_(keys_.empty() ? 1 : listed_) {}

  Result<Relation> run() {
    Relation output = TH_TRY(read_keys());
    for (const StagePlan::Aggregate& aggregate : stage_.aggregates)
      output.add(TH_TRY(aggregate.tally == 0     ? read_measure(aggregate)
                        : aggregate.is_of_census ? read_census(aggregate)
                                                 : fold_distinct(aggregate)));
    std::vector<Row> order(listed_);
    std::iota(order.begin(), order.end(), 0);
    const auto before = [this](Row a, Row b) { return is_in_order(partial_[0], a, b); };
    if (std::ranges::is_sorted(order, before)) return output;
    std::ranges::sort(order, before);
    return gather(output, order, work_);
  }

 private:
  Result<> take_part(std::string_view& key, const Term& term, ColumnBuilder& out) {
    if (term.nullable && take_key_null(key)) {
      out.append(0, kNull);
    } else if (term.type.kind != Kind::text) {
      out.append(take_key_number(key));
    } else {
      text_.clear();
      take_key_text(key, text_);
      return out.append_text(text_);
    }
    return {};
  }

  static Result<> take_simple_key(const abi::TallyView& tally, Row row, ColumnBuilder& out) {
    const bool is_number = tally.header.key_kind == abi::KeyKind::integer;
    if (!is_number && tally.bytes_key(row) != kNullKey) return out.append_text(tally.bytes_key(row));
    is_number ? out.append(tally.keys.narrow(row)) : out.append(0, kNull);
    return {};
  }

  Result<> take_composite_key(std::string_view key, std::span<ColumnBuilder> columns) {
    for (std::uint32_t at = 0; at < keys_.size(); ++at) {
      const Term& term = rows_.terms[keys_[at]];
      if (!contains(rows_.by_partition->descending, at)) {
        TH_TRY(take_part(key, term, columns[at]));
        continue;
      }
      if (!term.nullable || !take_key_null(key)) skip_descending_key_text(key);
      columns[at].append(0, kNull);
    }
    return {};
  }

  Result<Relation> read_keys() {
    std::vector<ColumnBuilder> columns;
    for (const Type type : stage_.key_types) columns.push_back(TH_TRY(ColumnBuilder::make(type, groups_, work_)));
    for (Row row = 0; row < listed_ && !keys_.empty(); ++row) {
      TH_TRY(work_.spend(keys_.size()));
      TH_TRY(rows_.tallies[0].composite ? take_composite_key(partial_[0].bytes_key(row), columns)
                                        : take_simple_key(partial_[0], row, columns[0]));
    }
    Relation output{groups_};
    for (ColumnBuilder& column : columns) output.add(std::move(column).finish());
    return output;
  }

  Result<Values> read_measure(const StagePlan::Aggregate& aggregate) {
    const Type type = aggregate.unrounded ? Type{Kind::text}
                      : aggregate.fold == Fold::count
                          ? Type()
                          : rows_.terms[rows_.tallies[0].measures[aggregate.measure].term].type;
    ColumnBuilder read = TH_TRY(ColumnBuilder::make(type, groups_, work_));
    for (Row row = 0; row < listed_; ++row) {
      const abi::ColumnView& column = partial_[0].columns[aggregate.measure];
      if (column.header.sparse) TH_TRY(work_.spend(abi::RealSum::kLimbs));
      if (aggregate.unrounded) {
        TH_TRY(read.append_text(spell_real_sum(limbs_at(column, row))));
        continue;
      }
      const Int128 value = column.header.sparse ? ordered(abi::RealSum::value(limbs_at(column, row)))
                                                : value_of(column.header.merge, column.values.wide(row));
      read.append(value, value == abi::kNoValue ? kNull : 0);
    }
    if (listed_ < groups_) read.append(0, aggregate.fold <= Fold::sum && !aggregate.unrounded ? 0 : kNull);
    return std::move(read).finish();
  }

  Result<Values> read_census(const StagePlan::Aggregate& aggregate) {
    const Type type = rows_.terms[rows_.tallies[aggregate.tally].keys.back()].type;
    Values values = TH_TRY(work_.new_column(aggregate.fold == Fold::count ? Type() : type, groups_));
    values.cells.resize(groups_);
    values.flags.resize(groups_);
    if (partial_.empty()) return values;
    const abi::TallyView& census = partial_[aggregate.tally];
    std::vector<Row> group_of(census.size());
    if (!keys_.empty()) {
      TextIndex names;
      for (Row group = 0; group < groups_; ++group) {
        text_.clear();
        append_key_part(text_, partial_[0].bytes_key(group));
        names.append(text_, std::array{static_cast<std::uint32_t>(text_.size())});
      }
      names.find([&](std::size_t row) { return census.bytes_key(row); }, group_of);
    }
    for (Row row = 0; row < census.size(); ++row) {
      if (group_of[row] < groups_)
        values.cells[group_of[row]] = census.columns[aggregate.measure].values.wide(row).value();
    }
    return values;
  }

  // A group that a ranking has left out is passed over.
  Result<Values> fold_distinct(const StagePlan::Aggregate& aggregate) {
    const Term& term = rows_.terms[rows_.tallies[aggregate.tally].keys.back()];
    const Row pairs = partial_.empty() ? 0 : partial_[aggregate.tally].size();
    const bool counts = aggregate.fold == Fold::count;
    ColumnBuilder values = TH_TRY(ColumnBuilder::make(counts ? Type() : term.type, pairs, work_));
    absl::flat_hash_map<std::string_view, Row> by_key;
    for (Row row = 0; row < listed_ && !keys_.empty(); ++row) by_key[partial_[0].bytes_key(row)] = row;
    std::vector<Row> group_of;
    for (Row row = 0; row < pairs; ++row) {
      TH_TRY(work_.spend(keys_.size() + 1));
      const abi::TallyView& tally = partial_[aggregate.tally];
      std::string_view rest = keys_.empty() ? "" : tally.bytes_key(row);
      const auto found = by_key.find(take_group(rest));
      if (found == by_key.end() && !keys_.empty()) continue;
      group_of.push_back(keys_.empty() ? 0 : found->second);
      counts ? values.append(1)
             : TH_TRY(keys_.empty() ? take_simple_key(tally, row, values) : take_part(rest, term, values));
    }
    return fold(aggregate.fold, std::move(values).finish(), nullptr, {group_of, groups_}, work_);
  }

  std::string_view take_group(std::string_view& key) {
    const std::string_view whole = key;
    for (const TermId id : keys_) {
      text_.clear();
      if (rows_.terms[id].nullable && take_key_null(key)) continue;
      rows_.terms[id].type.kind == Kind::text ? take_key_text(key, text_) : void(take_key_number(key));
    }
    return whole.substr(0, whole.size() - key.size());
  }

  const StagePlan& stage_;
  const RowPlan& rows_;
  const std::span<const abi::TallyView> partial_;
  Work& work_;
  const std::span<const TermId> keys_;
  const Row listed_;  // In the partial.
  const Row groups_;
  std::string text_;
};

}  // namespace

Result<Relation> read_groups(const StagePlan& stage, std::span<const abi::TallyView> partial, Work& work) {
  Relation groups = TH_TRY(GroupReader(stage, partial, work).run());
  for (std::size_t key = 0; !stage.lists_rows && key < stage.key_types.size(); ++key)
    TH_TRY(check_apart({&groups[key]}, work));
  return groups;
}

}  // namespace th::query
