#pragma once

// The imports of tallyhost/abi/shapes.h as barred functions call them. None returns anything that depends on a row's
// place, on its chunk or on an earlier turn.

#include "lockstep.h"

// Both requests let the host take the emitted columns. Returns the place to which it has moved the latest entry.
TH_RARE u32 th_hand_over(w2c_g* instance, enum ThRequest what, u32 slots, u32 argument) {
  th_request(instance, what, slots, argument, 0);
  return slots == 0 ? 0 : (u16)TH_CONTROL_OF(instance)->turns->slots[slots - 1];
}

#define th_each_row(instance, turn, mode) ((void)0)
#define th_each_key(instance, turn, mode) ((void)0)
#define th_scratch(instance, turn, mode) (TH_CONTROL_OF(instance)->turns->scratch)
#define th_log(instance, turn, mode, address, size) th_request(instance, TH_LOG, address, size, 0)
#define th_fail(instance, turn, mode, failure, address, size) th_request(instance, TH_FAIL, failure, address, size)

// Bulk instructions check against `size`. The instruction memory.size reads `pages`, which stays as it was frozen.
TH_RARE void th_grow_scratch(w2c_g* instance, u64 end) {
  const u64 pages = (end + TH_PAGE_BYTES - 1) / TH_PAGE_BYTES;
  th_request(instance, TH_GROW, pages, 0, 0);
  instance->w2c_memory.size = pages * TH_PAGE_BYTES;
}

TH_ALWAYS_INLINE void th_reserve(TH_TURN, u32 heap_bytes) {
  const u64 end = (u64)th_scratch(instance, turn, mode) + heap_bytes;
  if (UNLIKELY(end > instance->w2c_memory.size)) th_grow_scratch(instance, end);
}

// Cells.

TH_ALWAYS_INLINE u64 th_row_of(const ThTurn* turn, enum ThMode mode, u32 input) {
  th_require(mode != TH_ANYWHERE ? input == 0 : input <= TH_KEY_INPUT, TH_TRAP_BAD_CELL);
  if (mode != TH_ANYWHERE) return turn->row;
  const u32 row = turn->all->inputs[input].row;
  th_require(row != TH_NO_ROW, TH_TRAP_BAD_CELL);
  return row;
}

// After th_row_of(), which checks the input.
TH_ALWAYS_INLINE const struct ThColumn* th_column_of(const ThTurn* turn, enum ThMode mode, u32 input, u32 column) {
  th_require(column < TH_LEAST_ELEMENTS || column < turn->all->inputs[input].column_count, TH_TRAP_BAD_CELL);
  return (mode != TH_ANYWHERE ? turn->columns : turn->all->inputs[input].columns) + column;
}

#define TH_DEFINE_CELL(name, Result, array)                      \
  TH_ALWAYS_INLINE Result name(TH_TURN, u32 input, u32 column) { \
    const u64 row = th_row_of(turn, mode, input);                \
    return th_column_of(turn, mode, input, column)->array[row];  \
  }
TH_DEFINE_CELL(th_cell_is_null, u32, nulls)
TH_DEFINE_CELL(th_cell_bool, u32, flags)
TH_DEFINE_CELL(th_cell_i32, u32, narrow)
TH_DEFINE_CELL(th_cell_i64, u64, wide)

typedef struct {
  const u8* bytes;
  u32 size;
} ThText;

TH_ALWAYS_INLINE ThText th_text_at(const struct ThColumn* column, u64 row) {
  const u32* bounds = column->bounds + column->codes[row];
  return (ThText){(const u8*)column->text + bounds[0], bounds[1] - bounds[0]};
}

TH_ALWAYS_INLINE ThText th_text_of(const ThTurn* turn, enum ThMode mode, u32 input, u32 column) {
  const u64 row = th_row_of(turn, mode, input);
  return th_text_at(th_column_of(turn, mode, input, column), row);
}

typedef u32 __attribute__((aligned(1))) ThBytes4;

// With a constant size, this is a comparison or two.
TH_ALWAYS_INLINE bool th_same_bytes(const u8* a, const u8* b, u32 size) {
  if (size == 0) return true;
  if (size < 4) return ((a[0] ^ b[0]) | (a[size / 2] ^ b[size / 2]) | (a[size - 1] ^ b[size - 1])) == 0;
  u32 differ = *(const ThBytes4*)(a + size - 4) ^ *(const ThBytes4*)(b + size - 4);
  differ |= *(const ThBytes4*)a ^ *(const ThBytes4*)b;
#pragma clang loop vectorize(disable)
  for (u64 at = 4; at + 4 < size; at += 4) differ |= *(const ThBytes4*)(a + at) ^ *(const ThBytes4*)(b + at);
  return differ == 0;
}

TH_ALWAYS_INLINE u32 th_text_size(TH_TURN, u32 input, u32 column) { return th_text_of(turn, mode, input, column).size; }

TH_ALWAYS_INLINE void th_text_copy(TH_TURN, u32 input, u32 column, u32 to) {
  const ThText text = th_text_of(turn, mode, input, column);
  th_will_write(instance, to, text.size);
  memcpy(TH_MEMORY(instance) + to, text.bytes, text.size);
}

TH_ALWAYS_INLINE u32 th_text_equals(TH_TURN, u32 input, u32 column, u32 address, u32 size) {
  const ThText text = th_text_of(turn, mode, input, column);
  return text.size == size && th_same_bytes(text.bytes, TH_MEMORY(instance) + address, size);
}

// Emits.

TH_ALWAYS_INLINE void th_count_emit(ThTurn* turn) { th_require(turn->emits_left-- != 0, TH_TRAP_MANY_EMITS); }

TH_ALWAYS_INLINE void th_make_room(w2c_g* instance, ThTurn* turn, u32 key_bytes) {
  turn->latest_place = th_hand_over(instance, TH_TAKE_EMITTED, turn->slots, key_bytes);
}

TH_ALWAYS_INLINE struct ThTally* th_tally_of(ThTurn* turn, u32 tally, enum ThKeyForm form) {
  th_count_emit(turn);
  th_require(tally < TH_LEAST_ELEMENTS || tally < turn->all->tally_count, TH_TRAP_BAD_EMIT);
  th_require(turn->tallies[tally].form == form, TH_TRAP_BAD_EMIT);
  return turn->tallies + tally;
}

TH_ALWAYS_INLINE u32 th_enter(w2c_g* instance, ThTurn* turn, u32 tally, u64 key) {
  struct ThTally* target = turn->tallies + tally;
  u32 place = target->count;
  if (UNLIKELY(place == target->capacity)) {
    th_make_room(instance, turn, 0);
    place = target->count;
  }
  target->keys[place] = key;
  target->count = place + 1;
  if (turn->slots <= TH_LATEST_SLOT) ++turn->slots;
  turn->all->slots[turn->slots - 1] = tally << 16 | place;
  turn->latest_tally = tally;
  turn->latest_place = place;
  return turn->slots - 1;
}

TH_ALWAYS_INLINE u32 th_entry_int(TH_TURN, u32 tally, u64 key) {
  if (mode == TH_LOCKSTEP) return th_step_enter(turn, tally, TH_INTEGER_KEYS, key);
  th_tally_of(turn, tally, TH_INTEGER_KEYS);
  return th_enter(instance, turn, tally, key);
}

TH_ALWAYS_INLINE u32 th_enter_text(TH_TURN, u32 tally, ThText key) {
  if (mode == TH_LOCKSTEP) return th_leave_step(turn);
  const struct ThTally* target = th_tally_of(turn, tally, TH_BYTE_KEYS);
  struct ThByteKeys* keys = &turn->all->byte_keys;
  th_require(key.size <= TH_MAX_ENTRY_KEY_BYTES, TH_TRAP_LONG_KEY);
  // The code would not outlast a hand-over, so the entry's own room is made first too.
  if (UNLIKELY(target->count == target->capacity || keys->count == keys->capacity ||
               key.size > keys->capacity_bytes - keys->bounds[keys->count])) {
    th_make_room(instance, turn, key.size);
  }
  const u32 number = keys->count++;
  const u32 begin = keys->bounds[number];
  keys->bounds[number + 1] = begin + key.size;
  memcpy(keys->text + begin, key.bytes, key.size);
  return th_enter(instance, turn, tally, keys->first_code + number);
}

TH_ALWAYS_INLINE u32 th_entry_bytes(TH_TURN, u32 tally, u32 address, u32 size) {
  return th_enter_text(instance, turn, mode, tally, (ThText){TH_MEMORY(instance) + address, size});
}

TH_ALWAYS_INLINE u32 th_code_of(const ThTurn* turn, enum ThMode mode, u32 input, u32 column) {
  th_require(input != TH_KEY_INPUT, TH_TRAP_BAD_CELL);
  const u64 row = th_row_of(turn, mode, input);
  const struct ThColumn* cells = th_column_of(turn, mode, input, column);
  return cells->first_code + cells->codes[row];
}

TH_ALWAYS_INLINE u32 th_entry_cell(TH_TURN, u32 tally, u32 input, u32 column) {
  if (input == TH_KEY_INPUT) return th_enter_text(instance, turn, mode, tally, th_text_of(turn, mode, input, column));
  const u32 code = th_code_of(turn, mode, input, column);
  if (mode == TH_LOCKSTEP) return th_step_enter(turn, tally, TH_BYTE_KEYS, code);
  th_tally_of(turn, tally, TH_BYTE_KEYS);
  return th_enter(instance, turn, tally, code);
}

TH_ALWAYS_INLINE u32 th_entry_pair(TH_TURN, u32 tally, u32 cells, u64 first, u64 second) {
  if (cells & 1) first = th_code_of(turn, mode, first >> 32, first);
  if (cells & 2) second = th_code_of(turn, mode, second >> 32, second);
  const u64 mark = ~(u64)(cells & 3);
  if (mode != TH_LOCKSTEP) th_tally_of(turn, tally, TH_BYTE_KEYS);
  const u32 slot =
      mode == TH_LOCKSTEP ? th_step_enter(turn, tally, TH_STEP_PAIRS, mark) : th_enter(instance, turn, tally, mark);
  if (mode == TH_LOCKSTEP && turn->out_of_step) return slot;
  s64* const key = turn->tallies[tally].keys + (mode == TH_LOCKSTEP ? turn->steps : turn->latest_place);
  const u64 distance = turn->all->keys_to_a_part;
  key[distance] = first;
  key[2 * distance] = second;
  if (mode != TH_LOCKSTEP) turn->all->has_pairs = true;
  return slot;
}

TH_ALWAYS_INLINE void th_emit(w2c_g* instance, ThTurn* turn, u32 measure, u32 slot, u32 density, u32 index, u64 value) {
  th_count_emit(turn);
  th_require(measure < TH_LEAST_ELEMENTS || measure < turn->all->measure_count, TH_TRAP_BAD_EMIT);
  struct ThMeasure* target = turn->measures + measure;
  const bool scalar = slot == UINT32_MAX;
  const bool latest = slot + 1 == turn->slots;
  th_require(scalar || slot < turn->slots, TH_TRAP_BAD_EMIT);
  const u32 tally = scalar ? TH_SCALAR : latest ? turn->latest_tally : turn->all->slots[slot] >> 16;
  th_require(target->form == tally + density, TH_TRAP_BAD_EMIT);
  u64 at = target->count;
  if (UNLIKELY((u32)at == target->capacity)) {
    th_make_room(instance, turn, 0);
    at = 0;
  }
  target->values[at] = value;
  if (!scalar) target->entries[at] = latest ? turn->latest_place : turn->all->slots[slot];
  if (density == TH_SPARSE) target->indexes[at] = index;
  target->count = at + 1;
}

TH_ALWAYS_INLINE void th_add(TH_TURN, u32 measure, u32 slot, u64 value) {
  if (mode == TH_LOCKSTEP) return th_step_add(turn, measure, slot, value);
  th_emit(instance, turn, measure, slot, TH_DENSE, 0, value);
}

TH_ALWAYS_INLINE void th_add_sparse(TH_TURN, u32 measure, u32 slot, u32 index, u64 value) {
  if (mode == TH_LOCKSTEP) return (void)th_leave_step(turn);
  th_emit(instance, turn, measure, slot, TH_SPARSE, index, value);
}
