# A node that had lost its log keeps erased results for good, unless someone purges

**Status:** Fixed.

**Found by:** the tester of the rows' mends.

**How it showed:** Its result groups had moved away while it was down, and it came back without its log. The cluster was healthy, and all 50 results were erased. Four `scrub_interval`s later its files still had all 50. With its log it has none by then.
`docs/erasure.md` promises that an erased result leaves a running node unasked within three intervals, and so does what a node set aside, once every replica is sound (R3). By the code, results that have expired stay too.

No fix caused it: [the fix](results-outlive-a-lost-log.md) covers only the purge. Its entry says that they keep their room until one, but neither `erasure.md` nor the README does.

**Cause:** Only `Purger::cut_log` calls `discard_stray_results`. What deletes `log.damaged` and the like once every replica is sound does not.

**Fix:** The `Caretaker` looks for results of groups that have no replica here, and treats them like what was set aside. Also, `ResultStore::discard` ignored a failure to erase its range, after which a purge succeeded. It now returns the error, and is tried again while the purge waits.

**Test:** `test_erased_results_go_unasked_from_a_node_that_lost_its_log[lost]` in `tests/erasure/test_stray_results_unasked.py`, and `ResultTransfer.ADiscardSaysIfTheResultsStay`.

**Cost:** One seek for each absent result group, twice a `scrub_interval`.
