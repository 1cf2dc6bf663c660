#pragma once

// The quick way through a chunk. Most `row` functions make the same few emits for each row, or none: one entry in some
// tallies, and one value for some measures. While that holds, all those columns fill in *lockstep*. They share one
// count, which stays in a register, an entry's place is its value's, and the emits are checked once for all rows.
//
// A row's *pattern* says which emits it made. For code without a condition it is a constant. A row that has another
// pattern than the earlier ones, or an emit that no pattern can tell of, is *out of step*. Since a turn leaves nothing
// behind, that one is abandoned, and the ordinary loop takes it again and goes on. See journal/row-barrier.md.

#include "turn.h"

// A pattern has four bits for each measure: zero, or one more than its tally's number, or TH_STEP_SCALAR. Above those
// it has each tally's ThKeyForm or TH_STEP_PAIRS in two bits.
enum { TH_STEP_MEASURES = 12, TH_STEP_TALLIES = 8, TH_STEP_SCALAR = 15, TH_STEP_PAIRS = 3 };
_Static_assert(4 * TH_STEP_MEASURES + 2 * TH_STEP_TALLIES <= 64 && TH_STEP_MEASURES <= TH_LEAST_ELEMENTS, "");

#define TH_MEASURE_BIT(measure) (4 * (measure))
#define TH_TALLY_BIT(tally) (4 * TH_STEP_MEASURES + 2 * (tally))

TH_ALWAYS_INLINE u32 th_leave_step(ThTurn* turn) {
  turn->out_of_step = true;
  return 0;
}

TH_ALWAYS_INLINE u32 th_step_enter(ThTurn* turn, u32 tally, u32 form, u64 key) {
  if (tally >= TH_STEP_TALLIES || (turn->pattern >> TH_TALLY_BIT(tally) & 3) != 0) return th_leave_step(turn);
  turn->pattern |= (u64)form << TH_TALLY_BIT(tally);
  turn->tallies[tally].keys[turn->steps] = key;
  turn->latest_tally = tally;
  return turn->slots++;
}

TH_ALWAYS_INLINE void th_step_add(ThTurn* turn, u32 measure, u32 slot, u64 value) {
  const bool scalar = slot == UINT32_MAX;
  if (measure >= TH_STEP_MEASURES || (turn->pattern >> TH_MEASURE_BIT(measure) & 15) != 0 ||
      (!scalar && slot + 1 != turn->slots)) {
    th_leave_step(turn);
    return;
  }
  turn->pattern |= (u64)(scalar ? TH_STEP_SCALAR : turn->latest_tally + 1) << TH_MEASURE_BIT(measure);
  turn->measures[measure].values[turn->steps] = value;
}

// Checks the pattern, and makes the columns what the ordinary loop would have left after `steps` such rows.
__attribute__((noinline)) static void th_end_lockstep(struct ThTurns* all, u64 pattern, u32 steps) {
  all->rows_in_step = steps;
  for (u32 tally = 0; tally < TH_STEP_TALLIES; ++tally) {
    const u32 form = pattern >> TH_TALLY_BIT(tally) & 3;
    if (form == TH_NO_KEYS) continue;
    th_require(all->tallies[tally].form == (form == TH_STEP_PAIRS ? TH_BYTE_KEYS : form), TH_TRAP_BAD_EMIT);
    all->has_pairs |= form == TH_STEP_PAIRS;
    all->tallies[tally].count = steps;
  }
  for (u32 number = 0; number < TH_STEP_MEASURES; ++number) {
    const u32 owner = pattern >> TH_MEASURE_BIT(number) & 15;
    if (owner == 0) continue;
    struct ThMeasure* measure = all->measures + number;
    th_require(measure->form == (owner == TH_STEP_SCALAR ? TH_SCALAR : owner - 1) + TH_DENSE, TH_TRAP_BAD_EMIT);
    measure->count = steps;
    u16* const entries = measure->entries;
    if (owner == TH_STEP_SCALAR) continue;
    for (u64 place = 0; place < steps; ++place) entries[place] = place;
  }
}
