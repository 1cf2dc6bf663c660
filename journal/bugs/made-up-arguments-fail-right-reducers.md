# A right reducer fails on the value that the SDK makes up for an absent argument

**Status:** Fixed

**Found by:** the tester of the calls' mends, at 19dbda9. A fix caused it: 07518f0, for [checked nulls](checked-null-turns-filter-off.md). f1ed709 and 0.3.0 answer all of these.

**How it showed:** A reducer begins with `if (all.refund.value()) return ...;`, and passes its optional arguments on under their own names, as `docs/sdk.md` asks. A call without arguments gets `500 function_trapped` if it also has one of:

- `args.where ? floors.at(*args.where) : 0`, or `args.where->substr(3)` under such a test;
- `args.least && args.most ? 1000 / (*args.most - *args.least) : 0`;
- `if (args.where && args.where->size() != 2) return bad_request(...)`. Here the next stage's filter by `least` ends the call, though nothing tests `least`.

The documents speak of made-up values only "in the place of nulls". The last form is among the fix's costs in the journal, but not in the README. The traps are in neither.

**Cause:** If the run with stand-ins for nulls goes another way, `decide_beside_nulls` runs the reducer with `for_absent`, in which every absent argument is 1 or "1". Such a value never passed `handle`, which would have refused it. All get one at once, so one checked argument leaves the others in doubt.

**Fix:** Reducers no longer run on made-up values: [absent arguments are marked](../absent-arguments.md).

**Since 0.7.0:** A reducer says [`if_given`](../arguments.md#optionals), and any other empty optional ends the call. Nothing is marked or run again.

**Test:** `test_a_reducer_that_uses_an_argument_only_if_it_is_given_is_answered` in `tests/sdk/test_absent_arguments.py`.

**Cost:** Services must be built again.
