#pragma once

// What keeps a turn from leaving anything behind in the memory. Every write of a barred function comes here first.
//
// ThControl holds a window around the scratch's middle, outside which the scratch is all zeros. A write within it costs
// two comparisons. Any other widens the window or traps, and after the turn the window is wiped.

#define TH_ALWAYS_INLINE __attribute__((always_inline)) static inline
// Its callers keep their registers.
#define TH_RARE __attribute__((noinline, preserve_most)) static

#define TH_MEMORY(instance) ((u8*)(instance) + TH_GLOBALS_BELOW_MEMORY)

enum {
  TH_LINE_BYTES = 64,
  TH_HOST_PAGE_BYTES = 4096,
  // To wipe this much takes about as long as to widen the window a few times, so such a window stays for the next turn.
  TH_KEPT_WINDOW_BYTES = 1024,
};

TH_ALWAYS_INLINE void th_require(bool condition, enum ThTrap trap) {
  if (UNLIKELY(!condition)) wasm_rt_trap(trap);
}

TH_RARE void th_widen_window(w2c_g* instance, u64 begin, u64 end) {
  struct ThControl* control = TH_CONTROL_OF(instance);
  const struct ThTurns* turns = control->turns;
  if (begin == end) return;
  if (begin < turns->scratch - TH_SCRATCH_STACK_BYTES) {
    th_require(turns->word != 0 && begin >= turns->word && end <= turns->word + sizeof(u32), TH_TRAP_FROZEN);
    // The word is restored with any window that is not empty.
    begin = turns->scratch;
    end = begin + 1;
  }
  // Rounding up stays within a page that is about to be written, so the wipe cannot fault where the write did not.
  const u64 step = end > turns->scratch + 2 * TH_HOST_PAGE_BYTES ? TH_HOST_PAGE_BYTES : TH_LINE_BYTES;
  if (begin < control->window_begin) control->window_begin = begin & -TH_LINE_BYTES;
  if (end > control->window_end) control->window_end = (end + step - 1) & -step;
}

TH_ALWAYS_INLINE void th_will_write(w2c_g* instance, u64 address, u64 size) {
  const struct ThControl* control = TH_CONTROL_OF(instance);
  if (UNLIKELY(address < control->window_begin || address + size > control->window_end)) {
    th_widen_window(instance, address, address + size);
  }
}

TH_ALWAYS_INLINE void th_close_window(struct ThControl* control) {
  control->window_begin = control->window_end = control->turns->scratch;
}

TH_RARE void th_wipe_window(w2c_g* instance) {
  struct ThControl* control = TH_CONTROL_OF(instance);
  const struct ThTurns* turns = control->turns;
  const u64 begin = control->window_begin;
  const u64 end = control->window_end;
  for (u64 at = begin; at < end; at += TH_LINE_BYTES) __builtin_memset(TH_MEMORY(instance) + at, 0, TH_LINE_BYTES);
  if (turns->word != 0) __builtin_memcpy(TH_MEMORY(instance) + turns->word, &turns->frozen_word, sizeof(u32));
  if (end - begin > TH_KEPT_WINDOW_BYTES) th_close_window(control);
}

TH_ALWAYS_INLINE void th_undo_writes(w2c_g* instance) {
  const struct ThControl* control = TH_CONTROL_OF(instance);
  if (UNLIKELY(control->window_begin != control->window_end)) th_wipe_window(instance);
}

// What barred_code.cc puts in place of the instructions that change an instance.
#define TH_STORE(size, store, memory, address, value) \
  (th_will_write(instance, address, size), store(memory, address, value))
#define th_memory_fill(memory, to, value, size) \
  (th_will_write(instance, to, size), memory_fill(memory, to, value, size))
#define th_memory_copy(memory, source, to, from, size) \
  (th_will_write(instance, to, size), memory_copy(memory, source, to, from, size))
#define th_memory_init(memory, data, data_size, to, from, size) \
  (th_will_write(instance, to, size), memory_init(memory, data, data_size, to, from, size))

// The module's own table checks the index and the type. th_barred_table has the same functions, barred.
#define TH_BARRED_CALL_INDIRECT(table, type, signature, index, recorded, ...)                               \
  (CHECK_CALL_INDIRECT(table, signature, index), th_require(th_barred_table[index], TH_TRAP_CALL_INDIRECT), \
   ((type)th_barred_table[index])(instance, ##__VA_ARGS__))
