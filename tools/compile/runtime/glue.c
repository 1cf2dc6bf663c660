// Follows the translated module in one translation unit: its imports, its entry points and its descriptor.

#pragma clang section text = ""

// In switch.s.
void th_start(struct ThControl* control);
void th_resume(struct ThControl* control);
void th_yield(struct ThControl* control);
void th_leave(void);

_Static_assert(sizeof(struct ThControl) <= TH_CONTROL_BELOW_MEMORY - TH_GLOBALS_BELOW_MEMORY, "");
_Static_assert(sizeof(w2c_g) <= TH_GLOBALS_BELOW_MEMORY, "too many globals");
_Static_assert(__builtin_types_compatible_p(__typeof__(((w2c_g*)0)->w2c_memory), wasm_rt_memory_t),
               "TH_INSTANCE_OF finds the instance from this member");

static inline u32 th_request(void* instance, enum ThRequest what, u32 a, u32 b, u32 c) {
  struct ThControl* control = TH_CONTROL_OF(instance);
  control->what = what;
  control->args[0] = a;
  control->args[1] = b;
  control->args[2] = c;
  th_yield(control);
  return control->args[0];
}

// An import's first argument is the instance itself.
void w2c_tallyhost_output(struct w2c_tallyhost* self, u32 address, u32 size) {
  th_request(self, TH_OUTPUT, address, size, 0);
}
u32 w2c_tallyhost_next_partition(struct w2c_tallyhost* self) { return th_request(self, TH_NEXT_PARTITION, 0, 0, 0); }
u32 w2c_tallyhost_next_chunk(struct w2c_tallyhost* self, u32 input, u32 address, u32 size) {
  return th_request(self, TH_NEXT_CHUNK, input, address, size);
}
u32 w2c_tallyhost_offer_rows(struct w2c_tallyhost* self, u32 address) {
  return th_request(self, TH_OFFER_ROWS, address, 0, 0);
}
u32 w2c_tallyhost_owns_int_key(struct w2c_tallyhost* self, u32 input, u64 key) {
  return th_request(self, TH_OWNS_INT_KEY, input, (u32)key, (u32)(key >> 32));
}
u32 w2c_tallyhost_owns_text_key(struct w2c_tallyhost* self, u32 input, u32 address, u32 size) {
  return th_request(self, TH_OWNS_TEXT_KEY, input, address, size);
}
u32 w2c_tallyhost_zone_offset(struct w2c_tallyhost* self, u32 address, u32 size, u32 time) {
  return th_request(self, TH_ZONE_OFFSET, address, size, time);
}
void w2c_tallyhost_log(struct w2c_tallyhost* self, u32 address, u32 size) {
  th_request(self, TH_LOG, address, size, 0);
}
void w2c_tallyhost_fail(struct w2c_tallyhost* self, u32 failure, u32 address, u32 size) {
  th_request(self, TH_FAIL, failure, address, size);
}

// The imports of turns, as functions without the barrier get them. Inlined, they leave little of such a function.
__attribute__((always_inline)) u32 w2c_tallyhost_scratch(struct w2c_tallyhost* self) { return 0; }
#define TH_ONLY_IN_TURN(Result, name, ...)                                                                \
  __attribute__((always_inline)) Result w2c_tallyhost_##name(struct w2c_tallyhost* self, ##__VA_ARGS__) { \
    wasm_rt_trap(TH_TRAP_ONLY_IN_TURN);                                                                   \
  }
TH_ONLY_IN_TURN(void, each_row)
TH_ONLY_IN_TURN(void, each_key)
TH_ONLY_IN_TURN(void, reserve, u32)
TH_ONLY_IN_TURN(u32, next_row, u32)
TH_ONLY_IN_TURN(u32, cell_is_null, u32, u32)
TH_ONLY_IN_TURN(u32, cell_bool, u32, u32)
TH_ONLY_IN_TURN(u32, cell_i32, u32, u32)
TH_ONLY_IN_TURN(u64, cell_i64, u32, u32)
TH_ONLY_IN_TURN(u32, text_size, u32, u32)
TH_ONLY_IN_TURN(void, text_copy, u32, u32, u32)
TH_ONLY_IN_TURN(u32, text_equals, u32, u32, u32, u32)
TH_ONLY_IN_TURN(u32, entry_int, u32, u64)
TH_ONLY_IN_TURN(u32, entry_bytes, u32, u32, u32)
TH_ONLY_IN_TURN(u32, entry_cell, u32, u32, u32)
TH_ONLY_IN_TURN(u32, entry_pair, u32, u32, u64, u64)
TH_ONLY_IN_TURN(void, add, u32, u32, u64)
TH_ONLY_IN_TURN(void, add_sparse, u32, u32, u32, u64)

#include "loops.h"
#include "loops.inc"
#include "traces.inc"

uint64_t wasm_rt_grow_memory(wasm_rt_memory_t* memory, uint64_t pages) {
  const uint64_t before = memory->pages;
  if (pages > memory->max_pages - before) return (uint64_t)-1;
  th_request(TH_INSTANCE_OF(memory), TH_GROW, (u32)(before + pages), 0, 0);
  memory->pages = before + pages;
  memory->size = memory->pages * TH_PAGE_BYTES;
  return before;
}

void wasm_rt_allocate_memory(wasm_rt_memory_t* memory, uint64_t pages, uint64_t max_pages, bool is64,
                             uint32_t page_bytes) {
  *memory = (wasm_rt_memory_t){.max_pages = max_pages};
  wasm_rt_grow_memory(memory, pages);
}

// Filled by the one instantiation after loading. Modules that could change it are refused.
void wasm_rt_allocate_funcref_table(wasm_rt_funcref_table_t* table, uint32_t size, uint32_t max_size) {
  static wasm_rt_funcref_t entries[TH_TABLE_SIZE + 1];
  *table = (wasm_rt_funcref_table_t){entries, size};
}

static inline u32 th_dispatch(w2c_g* instance, enum ThEntry entry, const u32* args) {
  switch (entry) {
    case TH_INITIALIZE:
#if TH_HAS_IMPORTS
      wasm2c_g_instantiate(instance, (struct w2c_tallyhost*)instance);
#else
      wasm2c_g_instantiate(instance);
#endif
#if TH_HAS_INITIALIZE
      w2c_g_initialize(instance);
#endif
      break;
    case TH_ALLOC:
      return w2c_g_alloc(instance, args[0]);
    case TH_MANIFEST:
      w2c_g_manifest(instance);
      break;
    case TH_HANDLE:
      w2c_g_handle(instance, args[0], args[1], args[2]);
      break;
    case TH_PARTITION:
      w2c_g_partition(instance, args[0], args[1], args[2]);
      break;
    case TH_REDUCE:
      w2c_g_reduce(instance, args[0], args[1], args[2]);
      break;
    case TH_PREPARE:
#if TH_HAS_PREPARE
      return w2c_g_prepare(instance, args[0], args[1], args[2]);
#endif
      break;
    case TH_LOOP:
      instance->w2c_memory.size = (u64)args[1] * TH_PAGE_BYTES;  // With the scratch.
      tallyhost_loops[args[0]].run(instance);
      break;
  }
  return 0;
}

void th_main(struct ThControl* control) {
  w2c_g* instance = (w2c_g*)((u8*)control + TH_CONTROL_BELOW_MEMORY - TH_GLOBALS_BELOW_MEMORY);
#if TH_HAS_IMPORTS
  instance->w2c_tallyhost_instance = (struct w2c_tallyhost*)instance;
#endif
  th_request(instance, TH_RETURNED, th_dispatch(instance, control->what, control->args), 0, 0);
}

static const struct ThFunction th_functions[] = {
#include "functions.inc"
};

// Defined by the linker.
extern const char __ehdr_start[] __attribute__((visibility("hidden")));
extern const char _etext[] __attribute__((visibility("hidden")));
extern const char __start_th_guest[] __attribute__((visibility("hidden")));
extern const char __stop_th_guest[] __attribute__((visibility("hidden")));

__attribute__((visibility("default"))) const struct ThModule tallyhost_module = {
    .format = TH_NATIVE_FORMAT,
    .globals_bytes = sizeof(w2c_g),
    .start = th_start,
    .resume = th_resume,
    .leave = th_leave,
    .code_begin = __ehdr_start,
    .code_end = _etext,
    .functions_begin = __start_th_guest,
    .functions_end = __stop_th_guest,
    .functions = th_functions,
    .function_count = sizeof(th_functions) / sizeof(th_functions[0]),
};
