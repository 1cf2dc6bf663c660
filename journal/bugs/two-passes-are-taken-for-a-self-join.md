# Two passes that choose candidates for the next round are refused as a wrong join

**Status:** Fixed

**Found by:** the tester of the SDK fixes, at 57feff9. The fix 64c4e15 caused it: 0.4.0 answers these calls exactly.

**How it showed:** An input can be read once, so a stage that needs two passes reads its table twice. One finds the partition's largest payment, and then the cards that made it. Its reducer passes those cards to a second round, whose answer is exact wherever the rows lie. Every call got `500 wrong_join`, and the same stage in one pass was answered. A search for heavy shops, by each partition's total, was refused too. The advice to add the partition column to the key does not apply.

**Cause:** The trial compares the reducers' decisions, and here that is a plan whose list of candidates rightly depends on the partitions. The control that lets such a stage through gives rows to only one input of the table, which never happens in a cluster. With an empty first pass every row is a candidate, and with an empty second pass none is, so the control always agrees.

**Fix:** In the trial of one table, plans that differ are [followed to their answers](self-join-escapes-the-trial.md), and only those are compared. Where they cannot be followed, the stage passes.

**Test:** `test_candidates_that_two_passes_choose_for_the_next_round_are_answered` in `tests/joins/test_two_passes.py`

**Cost:** A wrong join of a table with itself whose later rounds cannot be followed is published, as in 0.4.0.
