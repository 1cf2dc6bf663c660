#pragma once

#include "rows/column/schema.h"

// A change of a column rewrites no row. The column keeps its id and its position, a block reads the same under every
// later schema, and the schema remembers what the column was. So whoever has named a column at some version of its
// table can go on meaning that one. docs/columns.md has the user's view.
//
//   version 1   fee int32           A service is deployed, and reads `fee` as an int32.
//   version 2   charge int32        past: {1, fee, int32}
//   version 3   charge int64        past: {1, fee, int32}, {2, charge, int32}
//
// as_of(schema, 1) has `fee` again. A scan gives that service 32 bits, and refuses a value that needs more.
namespace th {

inline constexpr std::size_t kMaxColumnChanges = 1000;  // Of one table. Every partition stores them with the schema.

// The column as it will be remembered if the version after this one changes it.
FormerColumn former_of(const Column& column, std::uint64_t version);

// Whether every value of `older` is one of `newer`, and is stored in the same way.
bool holds_values_of(const Column& newer, const FormerColumn& older, std::uint8_t scale);
// Whether rows stored under `older` can be read under `newer`.
bool extends(const Schema& newer, const Schema& older);

// The last version of the table that did more to its columns than add some. Zero if there is none.
std::uint64_t last_change(const Schema& schema);
// Whether a version after this one has changed the column.
bool has_changed_since(const Column& column, std::uint64_t version);

// The columns as they were at that version. Those that came later are as they began, and a name that two would then
// have stays with the earlier.
Schema as_of(Schema schema, std::uint64_t version);
// Without holes and without a past, so its positions are not those of stored rows.
Schema present_columns(Schema schema);

// The column that has last given this name up, by a rename or a drop. Null if there is none.
const Column* former_owner(const Schema& schema, std::string_view name);
// For a name that no column has: what has become of it, as " (it was dropped)", or nothing.
std::string fate_of(const Schema& schema, std::string_view name);

// Whether it began as an int32, and is an int64 now.
bool is_widened(const Column& column);

}  // namespace th
