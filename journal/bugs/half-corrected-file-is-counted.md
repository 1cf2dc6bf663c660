# Calls count a file whose correction was cut short

**Status:** Open

**Found by:** the known-bugs tester

**How it showed:** A query got `200` with 0 of 1,000 rows.

**Cause:** `--if-changed=edited` deletes all old rows before it stores a new one.

**Fix:** None has been tried. The partitions could mark the table as for [a follower's new copy](calls-count-a-half-copied-table.md), but then each edit would make all calls on the table fail while it runs, and until it is repeated if it is cut short.

**Test:** `test_no_call_counts_a_half_corrected_file`, which is expected to fail.
