#pragma once

// What the compiled loop of a `row` or `key` function and the sandbox agree on. This is C, like native_abi.h. All of it
// lies in the host's memory, which a guest's own instructions cannot reach.

// NOLINTBEGIN(modernize-*,performance-enum-size,readability-identifier-naming)
#include <stdint.h>

// Those that tallyhost/abi also has are asserted to be equal in turn_run.cc.
enum {
  TH_SCRATCH_STACK_BYTES = 65536,
  TH_SCRATCH_HEAP_BYTES = 65536,
  TH_LATEST_SLOT = 64,
  TH_MAX_ROW_EMITS = 65536,
  TH_MAX_ENTRY_KEY_BYTES = 1 << 20,
  TH_MAX_STRING_BYTES = 4096,
  TH_KEY_INPUT = 16,
  // The arrays of columns, tallies and measures are at least this long, so a small constant index needs no check. To
  // use one of the spare elements traps, in the end: until then, the keys or values of all go to one spare column.
  TH_LEAST_ELEMENTS = 16,
};

// Only the pointer for the column's own type is set. A read through another faults, which is the check of the type.
struct ThColumn {
  const int64_t* wide;
  const int32_t* narrow;
  const uint8_t* flags;
  const uint16_t* codes;
  const uint8_t* nulls;
  const uint32_t* bounds;
  const char* text;
  uint32_t first_code;  // Where its dictionary starts among the codes of emitted keys.
};

#define TH_NO_ROW UINT32_MAX

struct ThInput {
  const struct ThColumn* columns;
  uint32_t column_count;
  uint32_t rows;  // Of this chunk. In `key`, 0 means that the partition has no more.
  uint32_t row;   // The one whose cells may be read, or TH_NO_ROW.
  // For `key`: the rows from `next` up to `end` are of the current key, and have not been read.
  uint32_t next;
  uint32_t end;
  const int64_t* keys;  // Column 0 in 64 bits. Null if it is of strings.
};

// How a tally may be given an entry.
enum ThKeyForm { TH_NO_KEYS, TH_INTEGER_KEYS, TH_BYTE_KEYS };

struct ThTally {
  int64_t* keys;
  uint32_t count;
  uint32_t capacity;
  uint32_t form;
};

// A measure's form is its tally's number or TH_SCALAR, plus TH_DENSE or TH_SPARSE.
enum { TH_SCALAR = 1 << 8, TH_DENSE = 1 << 9, TH_SPARSE = 1 << 10 };

struct ThMeasure {
  int64_t* values;
  uint16_t* entries;
  int32_t* indexes;
  uint32_t count;
  uint32_t capacity;
  uint32_t form;
};

// The keys that came as bytes, as one more dictionary.
struct ThByteKeys {
  uint32_t* bounds;
  char* text;
  uint32_t first_code;
  uint32_t count;
  uint32_t capacity;
  uint32_t capacity_bytes;
};

struct ThTurns {
  uint32_t scratch;
  uint32_t word;  // The address of the one word outside the scratch that a turn may write, or 0.
  uint32_t frozen_word;

  uint32_t input_count;
  struct ThInput inputs[TH_KEY_INPUT + 1];
  // The current key, to which the column of TH_KEY_INPUT points.
  int64_t key_integer;
  uint32_t key_bounds[2];
  char* key_text;

  struct ThTally* tallies;
  struct ThMeasure* measures;
  uint32_t tally_count;
  uint32_t measure_count;
  struct ThByteKeys byte_keys;
  // For each slot of this turn, its tally times 2^16 plus its entry's place. The host moves them when it takes columns.
  uint32_t slots[TH_LATEST_SLOT + 1];

  // The key of a pair is the complement of its `cells`, and so negative. Its parts lie this many keys further on, and
  // twice as many.
  uint32_t keys_to_a_part;
  uint32_t has_pairs;

  uint32_t rows_in_step;  // Of the last chunk. See tools/compile/runtime/lockstep.h.
};

// Exported as the array `tallyhost_loops`, which ends with one whose `run` is null. Code from before 0.7.0 lacks it.
struct ThLoop {
  uint32_t function;  // In the module's table.
  uint32_t by_key;
  void (*run)(void* instance);
};

struct ThRead {
  uint32_t address;
  uint32_t size_bytes;
};

// Exported as the array `tallyhost_traces`, which ends with one whose `reads` is null. It lists the `row` functions
// that the compiler could follow to every end (tools/compile/row_trace.h).
struct ThTrace {
  uint32_t function;  // In the module's table.
  uint8_t digest[32];
  uint32_t read_count;
  const struct ThRead* reads;  // All that the function may read of the frozen memory, unless it then fails.
};
// NOLINTEND(modernize-*,performance-enum-size,readability-identifier-naming)
