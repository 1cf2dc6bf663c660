#pragma once

// What the runtime and a guest say to each other, encoded by codec.h.
//
// A guest exports:
//   memory, _initialize()                    run once; every instance starts from the memory that it leaves
//   th_alloc(size) -> address                room for the input of the next export
//   th_manifest()                            outputs a Manifest
//   th_handle(route, address, size)          takes a Request and outputs a Decision
//   th_partition(stage, address, size)       takes Plan::args, pulls rows and outputs a partial (partial.h)
//   th_reduce(stage, address, size)          takes a Reduction and outputs a Decision
// and may import, from the module "tallyhost", only:
//   output(address, size)                    appends to the export's output
//   next_partition() -> 0 or 1               moves to the next partition; call it before the first chunk too
//   next_chunk(input, address, size) -> rows writes one chunk (chunk.h) of the current partition; 0 at its end
//   owns_int_key(input, key: i64) -> 0 or 1  whether that value of the input's partition column is of this partition
//   owns_text_key(input, address, size)      the same for a string
//   zone_offset(address, size, time)         the seconds by which a named zone is ahead of UTC, or kNoZone, at the i64
//                                            of Unix seconds at the address `time`; only in th_handle and th_reduce
//   log(address, size)                       one line for the node's log
//   fail(Failure, address, size)             ends the invocation, with a message; does not return
// shapes.h has the export and the imports of `row` and `key`. Every parameter and result is an i32 unless it is marked.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "tallyhost/abi/layout.h"

namespace tallyhost::abi {

// Modules of every earlier version still load. docs/internals/guest-abi.md says how they differ.
inline constexpr std::uint32_t kVersion = 4;

// Rises with each release that mends a wrong answer of the C++ SDK, which a service gets only by being built again.
inline constexpr std::uint32_t kSdkRevision = 7;

inline constexpr std::int32_t kNoZone = INT32_MIN;

enum class Failure : std::uint8_t { trap, memory, overflow, keys };

enum class ColumnType : std::uint8_t { int32, int64, float64, boolean, string, timestamp, decimal };

struct ColumnUse {
  std::string name;
  ColumnType type = ColumnType::int64;
  std::uint8_t scale = 0;  // Digits after the point of a decimal.
  bool nullable = false;   // Whether the guest copes with nulls.
};

// Caps of one call. Zero in a manifest means the cluster's default.
struct Budget {
  std::uint64_t rows = 0;           // Delivered from one partition.
  std::uint64_t cpu_ms = 0;         // Of a handler, a reducer, or the function over one partition.
  std::uint64_t memory_bytes = 0;   // Of one instance.
  std::uint64_t keys = 0;           // In one partial, before or after a merge.
  std::uint64_t partial_bytes = 0;  // Of one partial on a host, before or after a merge.
  std::uint64_t call_bytes = 0;     // Of all that reaches the coordinator.
};

struct Input {
  std::string table;
  std::vector<ColumnUse> columns;  // In the order of a chunk's columns.
  // Each partition key's rows arrive together, in order-column order, then by primary key. Otherwise in any order.
  bool grouped = false;
  // Columns that the function trusts to be the table's partition column, for example to keep only a local top K.
  std::vector<std::string> assumed_partition_columns;
  // Its rows are only found by the partition keys of another input, so a plan's keys suit it whatever its column's
  // name.
  bool looked_up = false;
  // It is grouped, and its keys arrive in ascending order. A `key` with several inputs needs this of each.
  bool keys_ascend = false;
};

enum class Shape : std::uint8_t {
  partition,  // th_partition pulls a partition's rows and outputs its partial.
  row,        // A function of one row, for each input. See shapes.h.
  key,        // A function of all rows of one partition key. Each input is grouped, and has that key as its column 0.
};

// One per-partition function and its reducer.
struct Stage {
  std::string name;
  std::vector<Input> inputs;
  // Versions 1 to 3 promised by these that the function adds up. Such a stage runs plainly, and `status` names it.
  bool combine = false;
  bool additive = false;
  bool lists_rows = false;          // Not read.
  Budget budget;                    // Raises the caps of any route for a plan that runs this stage.
  bool needs_alike_tables = false;  // Not read.
  Shape shape = Shape::partition;
  // The rest is for `row` and `key`. These index the module's table: `row` has one for each input, and `key` just one.
  std::vector<std::uint32_t> functions;
  std::vector<TallyLayout> tallies;
};

struct Route {
  std::string method;
  std::string path;  // Starts with "/". A segment "{name}" matches any one segment.
  Budget budget;
  std::string stage;  // For people: the name of the stage that it usually runs. It may be empty.
};

struct TableUse {
  std::string name;
  std::vector<ColumnUse> columns;  // Every column that the service reads or filters on.
};

struct KeyColumn {
  std::string table;
  ColumnUse column;
};

struct Manifest {
  std::uint32_t abi_version = kVersion;
  std::vector<Route> routes;
  std::vector<Stage> stages;
  std::vector<TableUse> tables;
  std::uint32_t sdk_revision = 0;  // Zero from other SDKs, and from the C++ SDK before version 3.
  // What the service takes to be the partition columns of tables, whether or not it reads them.
  std::vector<KeyColumn> partition_columns;
};

struct Request {
  std::string method;
  std::string path;   // Below the service, starting with "/", still percent-encoded.
  std::string query;  // Without the "?", still percent-encoded.
  std::string body;
  std::string caller;            // The principal's name.
  std::int64_t accepted_us = 0;  // Since the Unix epoch.
};

struct Response {
  std::uint16_t status = 200;
  std::string content_type;
  std::string body;
};

// Integers also stand for booleans, timestamps (microseconds) and decimals (unscaled).
using Values = std::variant<std::vector<std::int64_t>, std::vector<double>, std::vector<std::string>>;

enum class Compare : std::uint8_t { eq, ne, lt, le, gt, ge, in, is_null, not_null };

// As in SQL, a null passes only is_null. `in` takes any number of values, the null tests none, the others one.
struct Filter {
  std::string column;
  Compare compare = Compare::eq;
  Values values;
};

struct KeyType {
  ColumnType type = ColumnType::int64;  // int64 stands for int32 too.
  std::uint8_t scale = 0;
  bool operator==(const KeyType&) const = default;
};

// What a key's score is, given the columns `first` and `second` of its tally.
enum class Formula : std::uint8_t { first, difference, ratio };

// Compares one column of a key with a value. A minimum or maximum of no values passes nothing.
struct Condition {
  std::uint32_t column = 0;
  Compare compare = Compare::ge;  // Up to `ge`.
  std::int64_t value = 0;
  bool operator==(const Condition&) const = default;
};

// One part of a key that is a tuple, as detail/sortable.h writes it.
enum class KeyPart : std::uint8_t { number, text, optional_number, optional_text };

// Which keys of a tally the reducer wants, where a Rank cannot say it. rank.h has the rules. It applies to the totals
// over all partitions, so functions and their partials know nothing of it. Its columns are dense, and those of a
// difference or ratio are sums.
struct Ordering {
  std::uint32_t tally = 0;
  std::uint32_t keep = kKeepAll;  // Of each group.
  Formula formula = Formula::first;
  std::uint32_t first = 0;
  std::uint32_t second = 0;
  bool ascending = false;
  std::vector<Condition> conditions;
  std::vector<KeyPart> group;  // Keys compete only with those that are equal in these first parts.
  bool local = false;          // No key occurs in two partitions.
  // Unless it is empty, a key's score is the cell of this column in each of its rows, and all keys are of one group.
  std::string cell_column;
  bool operator==(const Ordering&) const = default;
};

// For each input of a stage, filters that a row must pass beside those of the plan.
using Window = std::vector<std::vector<Filter>>;
inline constexpr std::uint32_t kMaxWindows = 16;

// Has the hosts add a tally up once more, by the label that another table gives each of its keys. The reducer then gets
// labels as its keys, and one zero byte for the keys that have none.
//
// That table's `stage` takes no arguments and runs on all its rows. Its one tally has a byte key for each: the length
// of the label as a little-endian u32, the label, and the key, which for an integer is eight little-endian bytes.
struct Reference {
  std::uint32_t tally = 0;
  std::uint32_t stage = 0;
};

struct Plan {
  std::uint32_t stage = 0;
  std::optional<Values> keys;                // Values of the partition column. Absent means all rows.
  std::vector<std::vector<Filter>> filters;  // For each input of the stage, the filters that a row must all pass.
  std::string args;                          // For the per-partition function; sent to every host.
  std::string state;                         // For the reducer; stays on the coordinator.
  std::optional<KeyType> key_type;           // Of the keys.
  std::vector<KeyColumn> key_columns;        // If there are any, the keys are values of these columns and no others.
  std::vector<Rank> ranks;                   // For each of Stage::tallies, or none to keep every key of all.
  std::vector<Ordering> orderings;           // In order of their tallies, whose ranks keep every key.
  // If there are any, the stage runs once for each, on one snapshot of each partition. A tally then has
  // the keys of all windows, and the columns of one window after those of another.
  std::vector<Window> windows;
  std::vector<Reference> references;  // In order of their tallies, which have neither a rank nor an ordering.
};

using Decision = std::variant<Response, Plan>;

struct Reduction {
  std::string state;
  std::string partial;  // All partitions merged. Empty when no function ran, as when no row matched.
};

}  // namespace tallyhost::abi
