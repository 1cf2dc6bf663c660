#pragma once

// For tests: a table as a plain map, which shares no logic with the store, and random input for both.

#include <cmath>
#include <map>

#include "partition/test_rig.h"

namespace th::rig {

// Column ids are positions plus one.
struct ModelTable {
  Schema schema;
  std::map<Row, Row> rows;                                                  // By primary key.
  std::map<std::pair<ColumnId, Row>, std::optional<std::int64_t>> deleted;  // By version_by and primary key.

  bool counts_ties = false;

  static const Cell& cell(const Row& row, ColumnId column) { return row[column.value - 1]; }

  static Row project(const Row& row, std::span<const ColumnId> columns) {
    Row part;
    for (const ColumnId column : columns) part.push_back(cell(row, column));
    return part;
  }

  WriteOutcome write(Rows batch, OnConflict on_conflict) {
    WriteOutcome outcome;
    std::map<Row, Row> staged;
    for (std::uint32_t at = 0; at < batch.size(); ++at) {
      Row& row = batch[at];
      row.resize(schema.columns.size());
      const Row key = project(row, schema.primary_key);
      const Row* old = staged.contains(key) ? &staged[key] : rows.contains(key) ? &rows[key] : nullptr;
      if (old != nullptr && *old == row) {
        ++outcome.duplicates;
      } else if (old == nullptr ? was_deleted(row) : on_conflict == OnConflict::replace && is_stale(row, *old)) {
        count_stale(outcome, at, row, old);
      } else if (old == nullptr || on_conflict == OnConflict::replace) {
        ++(old == nullptr ? outcome.inserted : outcome.replaced);
        staged[key] = row;
      } else if (on_conflict == OnConflict::skip) {
        ++outcome.skipped;
      } else if (++outcome.conflicts <= 10) {
        outcome.conflicting_rows.push_back(at);
      }
    }
    if (outcome.conflicts > 0) return {.conflicts = outcome.conflicts, .conflicting_rows = outcome.conflicting_rows};
    for (auto& [key, row] : staged) rows[key] = std::move(row);
    return outcome;
  }

  // Positions of columns, with their new values.
  using Changes = std::map<std::size_t, Cell>;

  Result<WriteOutcome> update(const std::vector<Changes>& batch, std::uint64_t most_bytes, bool fills = false,
                              bool heeds_versions = false) {
    WriteOutcome outcome;
    std::map<Row, Row> staged;
    for (std::uint32_t at = 0; at < batch.size(); ++at) {
      Row key;
      for (const ColumnId column : schema.primary_key) key.push_back(batch[at].at(column.value - 1));
      const Row* old = staged.contains(key) ? &staged[key] : rows.contains(key) ? &rows[key] : nullptr;
      Row row = old != nullptr ? *old : Row(schema.columns.size());
      if (fills && old != nullptr) {
        const auto version = batch[at].find(schema.version_by.value - 1);
        if (heeds_versions && schema.version_by && version != batch[at].end() && version->second != Cell() &&
            version->second < cell(row, schema.version_by)) {
          ++outcome.stale;
        } else if (fill(row, batch[at], outcome)) {
          staged[key] = row;
        }
        continue;
      }
      for (const auto& [position, value] : batch[at]) row[position] = value;
      const auto lacks = [&](const Column& column) {
        return (!column.nullable || (fills && column.id == schema.version_by)) && cell(row, column.id).index() == 0;
      };
      if (std::ranges::any_of(schema.columns, lacks) && !was_deleted(row)) {
        if (++outcome.conflicts <= 10) outcome.conflicting_rows.push_back(at);
      } else if (old != nullptr && *old == row) {
        ++outcome.duplicates;
      } else if (old == nullptr ? was_deleted(row) : is_stale(row, *old)) {
        count_stale(outcome, at, row, old);
      } else {
        ++(old == nullptr ? outcome.inserted : outcome.updated);
        staged[key] = row;
      }
    }
    Rows changed;
    for (const auto& [key, row] : staged) changed.push_back(row);
    if (!changed.empty() && batch_of(schema, changed).size() > most_bytes)
      return fail(Code::too_large, "updated_bytes", "too large");
    if (outcome.conflicts > 0)
      return WriteOutcome{.conflicts = outcome.conflicts, .conflicting_rows = outcome.conflicting_rows};
    for (auto& [key, row] : staged) rows[key] = std::move(row);
    return outcome;
  }

  // Returns whether the row has changed.
  bool fill(Row& row, Changes changes, WriteOutcome& outcome) const {
    std::erase_if(changes,
                  [&](const auto& one) { return one.second == Cell() || one.first + 1 == schema.version_by.value; });
    const Row before = row;
    for (const auto& [position, value] : changes) {
      if (row[position] == Cell()) row[position] = value;
    }
    const bool agrees = std::ranges::all_of(changes, [&](const auto& one) { return row[one.first] == one.second; });
    ++(row != before ? outcome.updated : agrees ? outcome.duplicates : outcome.skipped);
    return row != before;
  }

  void count_stale(WriteOutcome& outcome, std::uint32_t at, const Row& row, const Row* old) const {
    ++outcome.stale;
    if (!counts_ties || old == nullptr || version_of(row) != version_of(*old)) return;
    outcome.ties.set(3, *outcome.ties + 1);
    std::vector<std::uint32_t> listed = *outcome.tied_rows;
    listed.push_back(at);
    if (listed.size() <= 10) outcome.tied_rows.set(3, listed);
  }

  bool is_stale(const Row& row, const Row& old) const {
    if (!schema.version_by) return false;
    const auto* version = std::get_if<std::int64_t>(&cell(row, schema.version_by));
    const auto* stored = std::get_if<std::int64_t>(&cell(old, schema.version_by));
    return version == nullptr || (stored != nullptr && *version <= *stored);
  }

  std::optional<std::int64_t> version_of(const Row& row) const {
    const auto* version = schema.version_by ? std::get_if<std::int64_t>(&cell(row, schema.version_by)) : nullptr;
    return version != nullptr ? std::optional(*version) : std::nullopt;
  }

  bool was_deleted(const Row& row) const {
    const auto found = deleted.find({schema.version_by, project(row, schema.primary_key)});
    return found != deleted.end() && version_of(row) <= found->second;
  }

  void note_delete(const Row& row) {
    if (schema.version_by && !was_deleted(row))
      deleted[{schema.version_by, project(row, schema.primary_key)}] = version_of(row);
  }

  WriteOutcome erase(const abi::Values& keys, const Rows& named) {
    std::uint32_t stale = 0;
    std::set<Row> doomed;
    for (const Row& row : named) {
      if (version_of(row)) note_delete(row);
      const auto stored = rows.find(project(row, schema.primary_key));
      if (stored == rows.end()) continue;
      if (version_of(row) && version_of(row) < version_of(stored->second)) {
        ++stale;
      } else {
        doomed.insert(stored->first);
      }
    }
    for (const auto& [key, row] : rows) {
      if (passes(cell(row, schema.partition_by), abi::Compare::in, keys)) doomed.insert(key);
    }
    for (const Row& key : doomed) note_delete(rows.extract(key).mapped());
    return {.deleted = doomed.size(), .stale = stale};
  }

  template <class Doomed>
  WriteOutcome erase(Doomed doomed) {
    return {.deleted = std::erase_if(rows, [&](const auto& entry) { return doomed(entry.second); })};
  }

  static bool passes(const Cell& cell, abi::Compare compare, const abi::Values& values) {
    using enum abi::Compare;
    if (compare == is_null || compare == not_null) return (cell.index() == 0) == (compare == is_null);
    const auto test = [&]<class T>(const T& left) {
      return std::ranges::any_of(std::get<std::vector<T>>(values), [&](const T& right) {
        const std::array outcomes{left == right, left != right, left<right, left <= right, left> right, left >= right,
                                  left == right};
        return outcomes[static_cast<std::size_t>(compare)];
      });
    };
    return std::visit(
        Overloaded{[](std::monostate) { return false; }, [&](Real real) { return test(real.value()); }, test}, cell);
  }

  // Whole rows, in grouped order.
  Rows select(const ScanSpec& spec, const abi::Values* keys) const {
    std::map<Row, const Row*> chosen;
    std::vector order{schema.partition_by, schema.order_by ? schema.order_by : schema.partition_by};
    order.insert(order.end(), schema.primary_key.begin(), schema.primary_key.end());
    for (const auto& [key, row] : rows) {
      const auto passed = [&](const BoundFilter& filter) {
        return passes(cell(row, filter.column), filter.compare, filter.values);
      };
      const bool listed = keys == nullptr || passes(cell(row, schema.partition_by), abi::Compare::in, *keys);
      if (listed && std::ranges::all_of(spec.filters, passed)) chosen[project(row, order)] = &row;
    }
    Rows selected;
    for (const auto& [place, row] : chosen) selected.push_back(*row);
    return selected;
  }
};

// Draws schemas, rows and scans. Each column has a style, so that every width and encoding comes up.
class Draws {
 public:
  explicit Draws(fake::Random& random) : random_(random) {}

  Schema schema() {
    using enum ColumnType;
    Schema schema;
    add_column(schema, random_.one_of({int32, int64, int64, string}), false);
    add_column(schema, random_.one_of({int64, int64, string, timestamp}), false);
    add_column(schema, random_.one_of({timestamp, timestamp, int32, decimal}), false);
    for (std::uint64_t more = random_.below(6); more > 0; --more) add_column(schema, type(), random_.chance(0.4));
    schema.partition_by = ColumnId(1);
    schema.order_by = ColumnId(random_.one_of<std::uint32_t>({3, 3, 3, 0}));
    schema.primary_key = random_.one_of<std::vector<ColumnId>>({{ColumnId(1), ColumnId(2)},
                                                                {ColumnId(2), ColumnId(1)},
                                                                {ColumnId(3), ColumnId(1), ColumnId(2)},
                                                                {ColumnId(1)}});
    return schema;
  }

  ColumnType type() {
    return static_cast<ColumnType>(random_.below(static_cast<std::uint64_t>(ColumnType::decimal) + 1));
  }

  void add_column(Schema& schema, ColumnType type, bool nullable) {
    const auto id = static_cast<std::uint32_t>(schema.columns.size() + 1);
    const std::uint8_t digits = type == ColumnType::decimal ? 18 : 0;
    schema.columns.push_back({ColumnId(id), fmt::format("c{}", id), type, digits, 0, nullable});
    styles_.resize(id);
    styles_.back() = {
        .distinct = random_.one_of<std::uint64_t>({1, 3, 40, 250, 300, 70'000, 1ULL << 33}),
        .stride = random_.one_of<std::uint64_t>({1, 1, 1, 1000, random_.next()}),
        .start = random_.one_of<std::uint64_t>({0, 0, -20ULL, 1ULL << 63, (1ULL << 63) - 100, random_.next()}),
        .drifts = random_.chance(id == 2 || id == 3 ? 0.6 : 0.1),
        .long_texts = random_.chance(0.15)};
  }

  Cell cell(const Column& column) {
    const Style& style = styles_[column.id.value - 1];
    const std::uint64_t choice = random_.below(style.distinct) + (style.drifts ? rows_drawn_ : 0);
    const auto number = static_cast<std::int64_t>(style.start + choice * style.stride);
    switch (column.type) {
      case ColumnType::boolean:
        return number & 1;
      case ColumnType::int32:
        return std::int64_t{static_cast<std::int32_t>(number)};
      case ColumnType::float64:
        return Real::of(random_.chance(0.1) ? odd_float() : static_cast<double>(number) / 4);
      case ColumnType::string:
        return text(number, style.long_texts);
      default:
        return number;
    }
  }

  Row row(const Schema& schema) {
    ++rows_drawn_;
    Row row;
    for (const Column& column : schema.columns)
      row.push_back(column.nullable && random_.chance(0.2) ? Cell() : cell(column));
    return row;
  }

  // Sorted and distinct. Most are from stored rows.
  abi::Values values(const ModelTable& table, const Column& column, std::uint64_t count) {
    std::set<Cell> cells;
    for (; count > 0; --count) {
      const Cell stored = table.rows.empty() ? Cell() : ModelTable::cell(stored_row(table), column.id);
      cells.insert(stored.index() != 0 && random_.chance(0.8) ? stored : cell(column));
    }
    const auto list = [&](auto get) {
      std::vector<decltype(get(Cell()))> all;
      for (const Cell& one : cells) all.push_back(get(one));
      return abi::Values(all);
    };
    if (column.type == ColumnType::string) return list([](const Cell& one) { return std::get<std::string>(one); });
    if (column.type == ColumnType::float64) return list([](const Cell& one) { return std::get<Real>(one).value(); });
    return list([](const Cell& one) { return std::get<std::int64_t>(one); });
  }

  // The table is not empty.
  const Row& stored_row(const ModelTable& table) {
    auto near = table.rows.lower_bound(ModelTable::project(row(table.schema), table.schema.primary_key));
    for (std::uint64_t steps = random_.below(50); steps > 0 || near == table.rows.end(); steps -= steps > 0 ? 1 : 0) {
      near = near == table.rows.end() ? table.rows.begin() : std::next(near);
    }
    return near->second;
  }

  ScanSpec spec(TableId id, const ModelTable& table) {
    ScanSpec spec{.table = id, .grouped = random_.chance(0.3)};
    if (spec.grouped) spec.columns.push_back(table.schema.partition_by);
    for (std::uint64_t more = random_.below(6); more > 0; --more)
      spec.columns.push_back(random_.pick(table.schema.columns).id);
    for (std::uint64_t more = random_.below(4); more > 0; --more) {
      const Column column = random_.chance(0.4) ? table.schema.columns[2] : random_.pick(table.schema.columns);
      const auto compare =
          static_cast<abi::Compare>(random_.below(static_cast<std::uint64_t>(abi::Compare::not_null) + 1));
      const std::uint64_t count = compare == abi::Compare::in ? list_length() : compare < abi::Compare::in ? 1 : 0;
      spec.filters.push_back({column.id, compare, values(table, column, count)});
    }
    return spec;
  }

  std::uint64_t list_length() { return random_.one_of<std::uint64_t>({0, 1, 1, 2, 5, 100}); }

 private:
  struct Style {
    std::uint64_t distinct = 1;
    std::uint64_t stride = 1;
    std::uint64_t start = 0;
    bool drifts = false;  // Upwards, as times and ids do.
    bool long_texts = false;
  };

  double odd_float() {
    using Float = std::numeric_limits<double>;
    return random_.one_of({0.0, Float::infinity(), Float::quiet_NaN(), Float::denorm_min()}) *
           random_.one_of({1.0, -1.0});
  }

  static std::string text(std::int64_t number, bool long_texts) {
    if (number == 0) return "";
    std::string text = fmt::format("{}", number);
    if (number % 3 == 0) text.insert(0, std::string_view("\xff\0", 2));
    if (long_texts && number % 8 == 1) text.resize(number % 16 == 1 ? abi::kMaxStringBytes : 300, 'x');
    return text;
  }

  fake::Random& random_;
  std::vector<Style> styles_;
  std::uint64_t rows_drawn_ = 0;
};

}  // namespace th::rig
