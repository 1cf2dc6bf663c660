#pragma once

// The loops that give each row or key its turn. TH_EACH_SET_GLOBAL lists the globals that barred functions set.

#include "turn_imports.h"

// Keys. Each input's chunks hold the rows of a key together, and with several inputs in ascending order.

TH_ALWAYS_INLINE int th_compare_with_key(const struct ThTurns* all, const struct ThInput* input, u32 row) {
  if (input->keys != NULL) return (input->keys[row] > all->key_integer) - (input->keys[row] < all->key_integer);
  const ThText text = th_text_at(input->columns, row);
  const u32 size = all->key_bounds[1];
  const int order = memcmp(text.bytes, all->key_text, text.size < size ? text.size : size);
  return order != 0 ? order : (text.size > size) - (text.size < size);
}

TH_ALWAYS_INLINE void th_take_key(struct ThTurns* all, const struct ThInput* input) {
  if (input->keys != NULL) {
    all->key_integer = input->keys[input->next];
    return;
  }
  const ThText text = th_text_at(input->columns, input->next);
  th_require(text.size <= TH_MAX_STRING_BYTES, TH_TRAP_BAD_ROWS);
  memcpy(all->key_text, text.bytes, text.size);
  all->key_bounds[1] = text.size;
}

TH_ALWAYS_INLINE void th_find_end_of_key(const struct ThTurns* all, struct ThInput* input) {
  const u32 rows = input->rows;
  u32 end = input->next;
  if (input->keys != NULL) {
    while (end < rows && input->keys[end] == all->key_integer) ++end;
  } else {
    const u16* codes = input->columns->codes;
    while (end < rows) {
      const ThText text = th_text_at(input->columns, end);
      if (text.size != all->key_bounds[1] || !th_same_bytes(text.bytes, (const u8*)all->key_text, text.size)) break;
      for (const u16 code = codes[end]; end < rows && codes[end] == code;) ++end;
    }
  }
  input->end = end;
}

// Makes the least of the inputs' next keys the current one. False if there is none.
static bool th_next_key(struct ThTurns* all, bool first) {
  struct ThInput* const end = all->inputs + all->input_count;
  for (const struct ThInput* input = all->inputs; !first && all->input_count > 1 && input != end; ++input) {
    th_require(input->rows == 0 || th_compare_with_key(all, input, input->next) > 0, TH_TRAP_BAD_ROWS);
  }
  bool found = false;
  for (const struct ThInput* input = all->inputs; input != end; ++input) {
    if (input->rows == 0 || (found && th_compare_with_key(all, input, input->next) >= 0)) continue;
    th_take_key(all, input);
    found = true;
  }
  for (struct ThInput* input = all->inputs; input != end; ++input) th_find_end_of_key(all, input);
  return found;
}

// The current key may go on in the next chunk. Returns what th_hand_over() does.
TH_RARE u32 th_next_columns(w2c_g* instance, struct ThTurns* all, u32 input, u32 slots) {
  const u32 latest_place = th_hand_over(instance, TH_NEXT_COLUMNS, slots, input);
  th_find_end_of_key(all, all->inputs + input);
  return latest_place;
}

TH_ALWAYS_INLINE bool th_key_ends_chunk(const struct ThInput* input) {
  return input->end == input->rows && input->rows != 0;
}

TH_ALWAYS_INLINE u32 th_next_row(TH_TURN, u32 number) {
  th_require(number < turn->all->input_count, TH_TRAP_BAD_CELL);  // There are none in `row`.
  struct ThInput* input = turn->all->inputs + number;
  if (input->next == input->end) {
    if (UNLIKELY(th_key_ends_chunk(input))) {
      turn->latest_place = th_next_columns(instance, turn->all, number, turn->slots);
    }
    if (input->next == input->end) {
      input->row = TH_NO_ROW;
      return 0;
    }
  }
  input->row = input->next++;
  return 1;
}

TH_ALWAYS_INLINE void th_pass_unread_rows(w2c_g* instance, struct ThTurns* all) {
  for (u32 number = 0; number < all->input_count; ++number) {
    struct ThInput* input = all->inputs + number;
    while (UNLIKELY(th_key_ends_chunk(input))) th_next_columns(instance, all, number, 0);
    input->next = input->end;
    input->row = TH_NO_ROW;
  }
}

// Loops.

#define TH_FREEZE_GLOBAL(name) const __typeof__(instance->name) frozen_##name = instance->name;
#define TH_RESTORE_GLOBAL(name) instance->name = frozen_##name;
#define TH_OR_HAS_CHANGED(name) || th_differ(&instance->name, &frozen_##name, sizeof frozen_##name)

// By their bytes, since the two zeros of a float are equal. A call of memcmp() does not fold away, so it would keep
// every loop of a module from taking vectors. The SDK sets globals of four and of eight bytes.
TH_ALWAYS_INLINE bool th_differ(const void* one, const void* other, u64 size) {
  if (size == 4) return *(const u32*)one != *(const u32*)other;
  if (size == 8) return *(const u64*)one != *(const u64*)other;
  return memcmp(one, other, size) != 0;
}

#define TH_BEGIN_LOOP                                                                         \
  struct ThTurns* const all = TH_CONTROL_OF(instance)->turns;                                 \
  const ThTurn fresh = {all, all->tallies, all->measures, .columns = all->inputs[0].columns}; \
  ThTurn shared = fresh;                                                                      \
  TH_CONTROL_OF(instance)->shared_turn = &shared;                                             \
  th_close_window(TH_CONTROL_OF(instance));                                                   \
  TH_SET_STACK_POINTER(all->scratch);                                                         \
  TH_EACH_SET_GLOBAL(TH_FREEZE_GLOBAL)

#define TH_TAKE_TURN(function, mode) \
  function(instance, &turn, mode);   \
  th_undo_writes(instance);          \
  TH_EACH_SET_GLOBAL(TH_RESTORE_GLOBAL)

// The arrays of lockstep.h. Only as parameters can they tell the compiler that nothing else overlaps them.
// clang-format off
#define TH_STEP_KEYS(X) X(0) X(1) X(2) X(3) X(4) X(5) X(6) X(7)
#define TH_STEP_VALUES(X) TH_STEP_KEYS(X) X(8) X(9) X(10) X(11)
// clang-format on
_Static_assert(TH_STEP_TALLIES == 8 && TH_STEP_MEASURES == 12, "");
#define TH_KEYS_PARAMETER(n) , s64* restrict keys##n
#define TH_KEYS_ARGUMENT(n) , all->tallies[n].keys
#define TH_KEYS_TALLY(n) {.keys = keys##n},
#define TH_VALUES_PARAMETER(n) , s64* restrict values##n
#define TH_VALUES_ARGUMENT(n) , all->measures[n].values
#define TH_VALUES_MEASURE(n) {.values = values##n},

typedef struct {
  u64 rows;
  u64 pattern;
} ThSteps;

// Lockstep for a *straight* function: one whose pattern is a constant, and which changes no memory and no global. All
// the tests below then fold away, so the loop has one exit and takes several rows at once in vectors. It abandons the
// first turn that is not so, and returns how many rows are done. The caller then undoes that turn's writes.
#define TH_STRAIGHT_LOOP(name, function)                                                             \
  __attribute__((noinline)) static ThSteps name(w2c_g* instance TH_STEP_KEYS(TH_KEYS_PARAMETER)      \
                                                    TH_STEP_VALUES(TH_VALUES_PARAMETER)) {           \
    struct ThControl* const control = TH_CONTROL_OF(instance);                                       \
    struct ThTurns* const all = control->turns;                                                      \
    struct ThTally tallies[] = {TH_STEP_KEYS(TH_KEYS_TALLY)};                                        \
    struct ThMeasure measures[] = {TH_STEP_VALUES(TH_VALUES_MEASURE)};                               \
    const ThTurn fresh = {all, tallies, measures, .columns = all->inputs[0].columns};                \
    const u64 rows = all->inputs[0].rows;                                                            \
    TH_EACH_SET_GLOBAL(TH_FREEZE_GLOBAL)                                                             \
    th_close_window(control);                                                                        \
    u64 in_any = 0;                                                                                  \
    u64 in_all = UINT64_MAX;                                                                         \
    u64 row = 0;                                                                                     \
    for (; row < rows; ++row) {                                                                      \
      ThTurn turn = fresh;                                                                           \
      turn.row = turn.steps = row;                                                                   \
      function(instance, &turn, TH_LOCKSTEP);                                                        \
      if (turn.out_of_step || !__builtin_constant_p(turn.pattern)) break;                            \
      if (control->window_begin != control->window_end TH_EACH_SET_GLOBAL(TH_OR_HAS_CHANGED)) break; \
      in_any |= turn.pattern;                                                                        \
      in_all &= turn.pattern;                                                                        \
    }                                                                                                \
    TH_EACH_SET_GLOBAL(TH_RESTORE_GLOBAL)                                                            \
    return in_any == in_all ? (ThSteps){row, in_all} : (ThSteps){0};                                 \
  }

#define th_no_straight_loop(...) ((ThSteps){0})

// Over one chunk. The emitted columns start empty.
#define TH_ROW_LOOP(name, function, tries_lockstep, straight_loop)                                                    \
  static void name(w2c_g* instance) {                                                                                 \
    TH_BEGIN_LOOP                                                                                                     \
    const u64 rows = all->inputs[0].rows;                                                                             \
    u64 row = 0;                                                                                                      \
    if (tries_lockstep && rows <= all->measures[0].capacity) {                                                        \
      const ThSteps done = straight_loop(instance TH_STEP_KEYS(TH_KEYS_ARGUMENT) TH_STEP_VALUES(TH_VALUES_ARGUMENT)); \
      th_undo_writes(instance);                                                                                       \
      u64 steps = row = done.rows;                                                                                    \
      u64 pattern = done.pattern;                                                                                     \
      for (; row < rows; ++row) {                                                                                     \
        ThTurn turn = fresh;                                                                                          \
        turn.row = row;                                                                                               \
        turn.steps = steps;                                                                                           \
        TH_TAKE_TURN(function, TH_LOCKSTEP)                                                                           \
        if (turn.out_of_step) break;                                                                                  \
        if (turn.pattern == 0) continue;                                                                              \
        if (UNLIKELY(turn.pattern != pattern) && steps != 0) break;                                                   \
        pattern = turn.pattern;                                                                                       \
        ++steps;                                                                                                      \
      }                                                                                                               \
      th_end_lockstep(all, pattern, steps);                                                                           \
    }                                                                                                                 \
    for (; row < rows; ++row) {                                                                                       \
      ThTurn turn = fresh;                                                                                            \
      turn.row = row;                                                                                                 \
      turn.emits_left = TH_MAX_ROW_EMITS;                                                                             \
      TH_TAKE_TURN(function, TH_ROWS)                                                                                 \
    }                                                                                                                 \
  }

// Over one partition, of which each input has its first chunk.
#define TH_KEY_LOOP(name, function)                                   \
  static void name(w2c_g* instance) {                                 \
    TH_BEGIN_LOOP                                                     \
    for (bool first = true; th_next_key(all, first); first = false) { \
      ThTurn turn = fresh;                                            \
      turn.emits_left = UINT64_MAX;                                   \
      TH_TAKE_TURN(function, TH_ANYWHERE)                             \
      th_pass_unread_rows(instance, all);                             \
    }                                                                 \
  }
