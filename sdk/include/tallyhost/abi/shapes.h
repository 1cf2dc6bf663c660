#pragma once

// The functions of the shapes `row` and `key`, which cannot keep state. See docs/internals/guest-abi.md.
//
// The runtime calls the export
//   th_prepare(stage, address, size) -> word   takes Plan::args, and decodes them to where its functions will look
// and then freezes the memory. It owns the loop, and calls one of Stage::functions for each row or key: a *turn*. Such
// a function takes and returns nothing, and begins with each_row() or each_key(), by which a deploy finds it.
//
// Every turn starts from the same globals and the same memory. It may write only to the scratch, and to the four bytes
// at `word`, which is errno's address or 0. The scratch lies above the frozen memory and starts as zeros. The first
// global, which is the stack pointer, starts at scratch() with kScratchStackBytes below it. Above it is the heap, of
// which kScratchHeapBytes need no reserve(). Any other store traps, as does memory.grow.
//
// A turn makes an *entry* for a key of a tally, which alone puts the key there, and adds values to the entry's
// *measures*. Measures are the columns of Stage::tallies, numbered from 0 through all of them. An entry is named by its
// slot. Slots count from 0 in each turn up to kLatestSlot, which every further entry takes over.
//
// Of the imports in messages.h, a turn may call log and fail. A native build defines these functions itself.

#include <cstdint>

namespace tallyhost::abi {

inline constexpr std::uint32_t kScratchStackBytes = 64 << 10;
inline constexpr std::uint32_t kScratchHeapBytes = 64 << 10;
// The memory of a turn ends below this, so an SDK may use higher addresses as names that trap when they are read.
inline constexpr std::uint32_t kTurnAddresses = 1U << 31;
inline constexpr std::uint32_t kLatestSlot = 64;
inline constexpr std::uint32_t kNoSlot = UINT32_MAX;  // For the measures of a scalar tally.
inline constexpr std::uint32_t kMaxMeasures = 8192;   // Of one stage.
// What one row may emit, which is more than a key with a few measures for each byte of the longest cell. A `key` is
// held only by the caps of its call.
inline constexpr std::uint32_t kMaxRowEmits = 65536;  // Entries and values together.
inline constexpr std::uint32_t kMaxEntryKeyBytes = 1 << 20;
// In `key`, column 0 of this input is the key itself, for the whole turn. An int32 or bool key is read as an int64.
inline constexpr std::uint32_t kKeyInput = 16;

}  // namespace tallyhost::abi

#ifdef __wasm__
#define TH_TURN_IMPORT(name) __attribute__((import_module("tallyhost"), import_name(name)))
#else
#define TH_TURN_IMPORT(name)
#endif

namespace tallyhost::host {

TH_TURN_IMPORT("each_row") void each_row();
TH_TURN_IMPORT("each_key") void each_key();

// Null outside a turn, where all the others trap. It is aligned to 64 KiB.
TH_TURN_IMPORT("scratch") char* scratch();
// Makes this much of the heap usable, or ends the call with the budget `memory`. It costs a comparison.
TH_TURN_IMPORT("reserve") void reserve(std::uint32_t heap_bytes);

// For `key`: moves to the input's next row of this key, or returns 0. Call it before the first row too.
TH_TURN_IMPORT("next_row") std::uint32_t next_row(std::uint32_t input);

// Cells of an input's current row. A `row` function calls its own input 0, whichever of the stage's it is. A null is
// zero or the empty string. To ask for another type than the column's traps.
TH_TURN_IMPORT("cell_is_null") std::uint32_t cell_is_null(std::uint32_t input, std::uint32_t column);
TH_TURN_IMPORT("cell_bool") std::uint32_t cell_bool(std::uint32_t input, std::uint32_t column);
TH_TURN_IMPORT("cell_i32") std::int32_t cell_i32(std::uint32_t input, std::uint32_t column);
// An int64, a timestamp, a decimal, or the bits of a float64.
TH_TURN_IMPORT("cell_i64") std::int64_t cell_i64(std::uint32_t input, std::uint32_t column);
TH_TURN_IMPORT("text_size") std::uint32_t text_size(std::uint32_t input, std::uint32_t column);
TH_TURN_IMPORT("text_copy") void text_copy(std::uint32_t input, std::uint32_t column, char* to);
TH_TURN_IMPORT("text_equals")
std::uint32_t text_equals(std::uint32_t input, std::uint32_t column, const char* text, std::uint32_t size);

// Each returns a slot. The last two are for a tally with byte keys; entry_cell takes the bytes of a string cell.
TH_TURN_IMPORT("entry_int") std::uint32_t entry_int(std::uint32_t tally, std::int64_t key);
TH_TURN_IMPORT("entry_bytes") std::uint32_t entry_bytes(std::uint32_t tally, const char* key, std::uint32_t size);
TH_TURN_IMPORT("entry_cell") std::uint32_t entry_cell(std::uint32_t tally, std::uint32_t input, std::uint32_t column);
// The same for the bytes that detail/sortable.h gives a pair. Bits 0 and 1 of `cells` say which parts are string cells,
// each given as its input times 2^32 plus its column. Those are not of kKeyInput. The other parts are numbers.
TH_TURN_IMPORT("entry_pair")
std::uint32_t entry_pair(std::uint32_t tally, std::uint32_t cells, std::int64_t first, std::int64_t second);

// Merges a value into a dense measure, or into one index of a sparse one. They are fastest with a constant `measure`
// and the latest slot, called from the turn's own function.
TH_TURN_IMPORT("add") void add(std::uint32_t measure, std::uint32_t slot, std::int64_t value);
TH_TURN_IMPORT("add_sparse")
void add_sparse(std::uint32_t measure, std::uint32_t slot, std::int32_t index, std::int64_t value);

}  // namespace tallyhost::host
