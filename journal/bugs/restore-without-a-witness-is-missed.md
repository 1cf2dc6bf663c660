# A follower without a witness misses a restore of PostgreSQL

**Status:** Fixed.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** After `--copy-again`, or after taking over from 0.7.0, a follower that had streamed no change went on as current across a
restore.

**Cause:** It read the log from its own position, so it never met the other past's commits.

**Fix:** A slot that stands before the copy is of another past. A follower without a proof reads from the slot's start and takes the last
commit that it passes as its witness. If there is none, the slot must never stand before that start.

**Test:** `test_a_server_from_before_the_copy_is_refused` in `tests/follow/test_postgres_gaps.py`. The takeover was checked only with the
reviewer's script.

**Cost:** After a takeover without a witness, a crash of PostgreSQL before its next checkpoint and the table's next change can stop the
follower needlessly.
