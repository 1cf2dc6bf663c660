#pragma once

// What compiled guests and the sandbox agree on. This is C, as the compiler tool builds it into every guest.
//
// A guest is a coroutine on a stack of its own. An import switches back to the host's stack, so host code never runs
// beneath guest frames, and to end a guest the host just never resumes it. One instance's addresses, lowest first:
//
//   guard | native stack | ThControl | the module's globals | linear memory | guard, up to 8 GiB
//
// The globals lie at a fixed distance from the memory, so one register addresses both.

// NOLINTBEGIN(modernize-*,performance-enum-size,readability-identifier-naming)
#include <stdint.h>

enum {
  TH_NATIVE_FORMAT = 2,  // In format 1, a module's own names could move the members of its instance.
  TH_CONTROL_BELOW_MEMORY = 32768,
  TH_GLOBALS_BELOW_MEMORY = 32768 - 64,
  TH_PAGE_BYTES = 65536,
};

enum ThEntry { TH_INITIALIZE, TH_ALLOC, TH_MANIFEST, TH_HANDLE, TH_PARTITION, TH_REDUCE, TH_PREPARE, TH_LOOP };

// Why a guest switched to the host: it returned, wants more memory, called an import, or its loop needs the host.
enum ThRequest {
  TH_RETURNED,
  TH_GROW,
  TH_OUTPUT,
  TH_NEXT_PARTITION,
  TH_NEXT_CHUNK,
  TH_LOG,
  TH_FAIL,
  TH_OFFER_ROWS,
  TH_OWNS_INT_KEY,
  TH_OWNS_TEXT_KEY,
  TH_TAKE_EMITTED,
  TH_NEXT_COLUMNS,
  TH_ZONE_OFFSET,
};

// A guest traps with an undefined instruction, and one of these in eax.
enum ThTrap {
  TH_TRAP_OOB,
  TH_TRAP_INT_OVERFLOW,
  TH_TRAP_DIV_BY_ZERO,
  TH_TRAP_INVALID_CONVERSION,
  TH_TRAP_UNREACHABLE,
  TH_TRAP_CALL_INDIRECT,
  TH_TRAP_EXHAUSTION,
  TH_TRAP_FROZEN,        // A turn would have changed something that outlasts it.
  TH_TRAP_ONLY_IN_TURN,  // These two are of an import that is called in the wrong place.
  TH_TRAP_NOT_IN_TURN,
  TH_TRAP_BAD_CELL,
  TH_TRAP_BAD_EMIT,
  TH_TRAP_MANY_EMITS,
  TH_TRAP_LONG_KEY,
  TH_TRAP_BAD_ROWS,  // The host's own fault: the keys of an input are too long or out of order.
};

struct ThControl {
  uintptr_t host_stack;   // The switching code relies on the offsets of these two.
  uintptr_t guest_stack;  // Five saved registers, then a frame record.
  uint32_t what;          // A ThEntry on the way in, a ThRequest on the way out.
  uint32_t args[3];       // A result goes in the first.
  // For TH_LOOP, and the rest for the loop's own use.
  struct ThTurns* turns;
  void* shared_turn;
  uint64_t window_begin;
  uint64_t window_end;
};

struct ThFunction {
  const void* address;
  const char* name;
};

// Exported as `tallyhost_module`. The library imports nothing.
struct ThModule {
  uint32_t format;  // First in every format.
  uint32_t globals_bytes;
  void (*start)(struct ThControl*);
  void (*resume)(struct ThControl*);
  void (*leave)(void);  // Jumping here, on host_stack, returns from start() or resume().
  const char* code_begin;
  const char* code_end;
  const char* functions_begin;  // The part of the code that is the guest's own functions.
  const char* functions_end;
  const struct ThFunction* functions;
  uint32_t function_count;
};
// NOLINTEND(modernize-*,performance-enum-size,readability-identifier-naming)
