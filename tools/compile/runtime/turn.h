#pragma once

#include "barrier.h"

// Where barred code runs. It is a constant there, so each import shrinks to what that place needs.
enum ThMode {
  TH_ANYWHERE,  // In a key loop, or in a function that is not inlined.
  TH_ROWS,
  TH_LOCKSTEP,
};

// What changes in each turn, and the pointers that every emit needs. A loop has its own, which its inlined function
// shares and which the compiler keeps in registers or folds away. Other functions work on a copy in memory.
typedef struct {
  struct ThTurns* all;
  struct ThTally* tallies;
  struct ThMeasure* measures;
  const struct ThColumn* columns;  // In a row loop, these two stand for all->inputs[0].
  u64 row;
  u64 emits_left;
  u32 slots;
  u32 latest_tally;  // These two repeat the last of all->slots.
  u32 latest_place;
  // See lockstep.h.
  u64 steps;
  u64 pattern;
  bool out_of_step;
} ThTurn;

// Barred code has these three in scope, and passes them to each import.
#define TH_TURN w2c_g *instance, ThTurn *turn, enum ThMode mode

#define TH_SHARED_TURN(instance) ((ThTurn*)TH_CONTROL_OF(instance)->shared_turn)

// A loop's function puts this before each call that may read cells or emit, and th_take_turn_back() after it.
#define TH_LEND_TURN                                         \
  if (mode == TH_LOCKSTEP) return (void)th_leave_step(turn); \
  th_lend_turn(instance, turn, mode);

TH_ALWAYS_INLINE void th_lend_turn(w2c_g* instance, const ThTurn* turn, enum ThMode mode) {
  ThTurn* shared = TH_SHARED_TURN(instance);
  if (mode != TH_ANYWHERE) turn->all->inputs[0].row = turn->row;
  shared->emits_left = turn->emits_left;
  shared->slots = turn->slots;
  shared->latest_tally = turn->latest_tally;
  shared->latest_place = turn->latest_place;
}

TH_ALWAYS_INLINE void th_take_turn_back(w2c_g* instance, ThTurn* turn) {
  const ThTurn* shared = TH_SHARED_TURN(instance);
  turn->emits_left = shared->emits_left;
  turn->slots = shared->slots;
  turn->latest_tally = shared->latest_tally;
  turn->latest_place = shared->latest_place;
}
