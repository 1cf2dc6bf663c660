# Steady reads of rows starve one whose limit is above 10,000

**Status:** Fixed.

**Found by:** the tester of the rows' mends.

**How it showed:** Three healthy nodes on three cores, and 40 clients that kept reading 10,000 rows of one key. Another's reads with `limit=20000` waited up to their 5 s, and 2 of 10 got `503 no_leader`, while all 3,037 others took under a second.
`docs/http.md` says that large reads wait for each other, but here no other ran, and the partition had its leader. No row is lost, and the refusal can be retried.

**A fix caused it** (9797cb7, [two large reads at a time](large-row-reads-cause-elections.md)). Under the same load 0.3.0 answered all 71, the slowest in 0.7 s.

**Cause:** A large read needs seven of the sixteen places to be free at the moment when it asks, and nothing keeps them for it. Each freed place goes to a small read.

**Fix:** Large reads have two places of their own, beside the sixteen of small ones.

**Test:** `test_steady_reads_starve_no_read_with_a_high_limit[10001]` in `tests/overload/test_starved_reads.py`. Without the fix it fails only in some runs.

**Cost:** Beside two large reads a leader now serves sixteen small ones, and not two (not measured).
