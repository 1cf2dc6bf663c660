# The join trial of a stage with a tie takes the call's whole deadline

**Status:** Fixed

**Found by:** the second tester of the SDK fixes, at 2bfea36. From reading, 794e7fc caused it, and 4ef0aef adds runs: d0bcc98 and 0.4.0 answer in time.

**How it showed:** A stage finds the least row of two tables, as in tie-between-unlike-inputs-is-refused.md, and has a fixed cost in each partition, here a scratch vector. It joins nothing. With 32 MB of scratch, some 10 ms a run, every call with the default deadline gets `504 slow_coordinator`, on an idle cluster with 220 rows. 0.4.0 built the module. Three calls each, in ms, on a shared machine:

| Scratch | 0.4.0 | d0bcc98 | 2bfea36 | 2bfea36, without the least row |
|---|---|---|---|---|
| 0.8 MB | 7-10 | 10-13 | 47-48 | 9-11 |
| 4 MB | 12-17 | 21-24 | 90-95 | 24-30 |
| 16 MB | 34-55 | 73-77 | 455-625 | 91-110 |
| 32 MB | 91-132 | 119-164 | `504` | 120-156 |

Without scratch, the 3 smallest rows of two tables take 36 to 39 ms, where they took 5 to 7. The entry of the fix names a cost of twice the runs.

**Cause:** The trial used to stop at the first deal that agreed. Now it goes on to the deal in which the tie differs, which passes all 14 controls, and then does it all again on mirrored rows. That is over 100 runs, each with its own 50 ms. The total is checked only between sets of rows, so nothing ends the first set.

**Fix:** The mirrored rows were taken out again, so the trial stops at the first deal that agrees.

**Test:** `tests/joins/test_least_of_two_tables.py`

**Cost:** [A join by a code that compares its keys](trial-misses-joins-that-compare-keys.md) is missed again.
