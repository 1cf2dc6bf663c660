#pragma once

#include <algorithm>
#include <optional>
#include <variant>

#include "base/level.h"
#include "query/run/zones.h"
#include "tallyhost/abi/messages.h"

namespace th::query {

// What the values of a term come to in a group. Nulls are left out.
enum class Fold : std::uint8_t {
  count,
  sum,
  min,
  max,
  // Only on the coordinator.
  unrounded_sum,  // Of floats, as spell_real_sum() gives it.
  percentile,     // The value that a Pick names.
  mode,           // The least of the most frequent values.
  list,  // Of texts that start with a sort key and a space: what follows, in that order and else in that of the rows.
  quotient_sum,  // See QuotientSum. From level 4 on, hosts have it in windows.
};

// One of a group's values, by its place in their order.
struct Pick {
  // The first two are the neighbours of a point between the least and the greatest. The others are the first value at
  // which the share of those passed reaches the fraction.
  enum class Rule : std::uint8_t { below, above, reaching, reaching_from_the_top };

  Rule rule = Rule::below;
  // A fraction from 0 to 1.
  std::int64_t over = 0;
  std::int64_t under = 1;

  // From zero.
  Int128 rank_among(Int128 values) const {
    if (rule <= Rule::above) return (over * (values - 1) + (rule == Rule::above ? under - 1 : 0)) / under;
    const Int128 passed = std::max<Int128>((over * values + under - 1) / under, 1);
    return rule == Rule::reaching ? passed - 1 : values - passed;
  }
  bool operator==(const Pick&) const = default;
};

struct SortKey {
  std::uint32_t column = 0;
  bool descending = false;
  bool nulls_first = false;
  // It is the quotient of the next two columns, and sorts by its exact value, as hosts rank it. By its float, a LIMIT
  // would change which group is first.
  bool is_quotient = false;

  bool operator==(const SortKey&) const = default;
};

// The rows round a row that a window function looks at.
struct Frame {
  // Of the offsets between instants, so many days follow a zone's calendar.
  struct Calendar {
    std::int64_t start_days = 0;
    std::int64_t end_days = 0;
    Transitions zone;

    bool operator==(const Calendar&) const = default;
  };

  bool by_rows = false;  // Otherwise by the value of the sort key, and zero is all of the row's peers.
  // From the row, negative before it. Nothing is unbounded.
  std::optional<std::int64_t> start;
  std::optional<std::int64_t> end;
  Since<kPinningLevel, Calendar> calendar;

  bool operator==(const Frame&) const = default;
};

enum class WindowFunction : std::uint8_t {
  row_number,
  rank,
  dense_rank,
  ntile,      // Of `number` tiles.
  nth_value,  // Of the frame, counted from 1. Zero is the last.
  fold,       // Of the frame.
};

// Appends a column for each call. Rows keep their order, which also breaks ties in the window.
struct WindowPlan {
  struct Call {
    WindowFunction function = WindowFunction::row_number;
    Fold fold = Fold::count;
    std::uint32_t column = 0;
    std::int64_t number = 0;
    Frame frame;

    bool operator==(const Call&) const = default;
  };

  std::vector<std::uint32_t> partitions;
  std::vector<SortKey> sorts;
  std::vector<Call> calls;

  bool operator==(const WindowPlan&) const = default;
};

// Makes a column of each output, from the rows for which `where` is true. The inputs of its terms are columns.
struct ComputePlan {
  std::vector<Term> terms;
  std::optional<TermId> where;
  std::vector<TermId> outputs;

  bool operator==(const ComputePlan&) const = default;
};

enum class JoinKind : std::uint8_t {
  inner,
  left,
  first,  // A left join with only the first match of each row.
  sole,   // A left join in which a second match is an error.
  full,   // Only on the coordinator. The rows of the right that have no match come last.
};

// Gives the columns of the left and then of the right, in the order of the left's rows and then of the right's.
struct JoinPlan {
  JoinKind kind = JoinKind::inner;
  // Rows match if these are equal and not null, and the condition is true.
  std::vector<std::uint32_t> left_keys;
  std::vector<std::uint32_t> right_keys;
  std::vector<Term> terms;  // Their inputs are the columns of both.
  std::optional<TermId> condition;

  bool operator==(const JoinPlan&) const = default;
};

// A small relation within a plan.
struct SentRows {
  struct Column {
    Type type;
    std::vector<std::int64_t> cells;  // Those of texts are places in `texts`.
    std::vector<std::uint32_t> nulls;
    std::vector<std::string> texts;

    bool operator==(const Column&) const = default;
  };

  std::uint32_t rows = 0;
  std::vector<Column> columns;

  bool operator==(const SentRows&) const = default;
};

// What hosts do with each row: a `row` function as data. It is the job's arguments, so it is stored with the recipes of
// slices. It has no filter that a scan applies, so queries that differ only in those share their slices.
struct RowPlan {
  struct Measure {
    Fold fold = Fold::count;
    TermId term = 0;

    bool operator==(const Measure&) const = default;
  };
  // The first tally has the groups. Each other one has the distinct values of a term in each group, as its last key,
  // and leaves out the rows where that is null. It counts their rows, and may also add up the value. If it is composite
  // with one key, it is made for a census: the key of the first tally goes before that one, as one abi::KeyPart::text.
  struct Tally {
    std::vector<TermId> keys;
    bool composite = false;  // See keys.h. Otherwise it has no key, or one that is a text or never null.
    abi::Ranking ranking = abi::Ranking::none;
    std::vector<Measure> measures;
  };

  // A join with rows that are sent, or else with the same partition's rows of the second table, after `before`.
  struct Joined {
    JoinPlan join;
    std::optional<SentRows> sent;
    std::vector<ComputePlan> before;

    bool operator==(const Joined&) const = default;
  };
  // What a host can do only with whole partitions. Such a plan is a `key` function, whose partials are never reused.
  struct ByPartition {
    bool is_set = false;
    std::vector<std::uint32_t> counted_once;  // Measures that count the distinct values of the partition key.
    std::uint32_t best_rows = 0;              // If set, only so many rows matter: the highest in the first measure.
    std::vector<std::uint32_t> descending;    // Keys that are texts and sort the other way. They cannot be read back.
    std::vector<std::uint32_t> extremes;      // Tallies that need only the least and the greatest text of each group.
    // The rows go through these, and what comes out are the inputs of the terms.
    std::vector<std::variant<ComputePlan, WindowPlan, Joined>> steps;
    std::string second_table;
    std::uint32_t second_column = 0;  // From there on, `columns` are that table's.

    // Then the rows come key by key, and the partition key is the first column.
    bool has_windows() const {
      return std::ranges::any_of(steps, [](const auto& step) { return std::holds_alternative<WindowPlan>(step); });
    }
    bool operator==(const ByPartition&) const = default;
  };

  std::string table;
  std::vector<abi::ColumnUse> columns;  // The inputs of the terms.
  std::vector<Term> terms;
  std::optional<TermId> where;
  std::vector<Tally> tallies;
  Since<kStagingLevel, ByPartition> by_partition;
};

inline Type type_of(abi::ColumnType type, std::uint8_t scale) {
  using enum abi::ColumnType;
  if (type == float64) return {Kind::real};
  if (type == boolean) return {Kind::boolean};
  if (type == string) return {Kind::text};
  return type == timestamp ? Type{Kind::time} : Type{Kind::exact, scale};
}

}  // namespace th::query
