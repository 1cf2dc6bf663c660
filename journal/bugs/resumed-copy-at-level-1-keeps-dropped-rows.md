# At level 1, a resumed `--copy-again` kept the rows of a dropped partition

**Status:** Fixed.

**Found by:** a tester of the fixes.

**How it showed:** The copy stopped at a bad row, and a partition was dropped there. The next follower was current with 60,000 rows for 59,001.

**Cause:** [A later try no longer empties the table](retried-copy-erases-other-writers-rows.md), and level 1 stores no fingerprint that would show the drop.

**Fix:** A follower that inherits half a new copy without a fingerprint stops, and asks for `--copy-again`. To empty the table unasked would erase clients' rows, of which level 1 has no mark.

**Test:** `test_a_new_copy_without_a_proof_keeps_no_dropped_rows`.

**Cost:** Before `upgrade finish`, such a copy does not resume by itself after its follower has ended. It still does after a lost connection.
