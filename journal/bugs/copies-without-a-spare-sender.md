# A follower without a spare WAL sender copied without end

**Status:** Fixed, and no release has it. The reading of the backlog for erased rows still needs a second sender.

**Found by:** the tester of the last fixes.

**How it showed:** With `max_wal_senders = 1`, a partitioned table was copied 15 times in the 25 s after a `VACUUM FULL`, and its mirror stood still.

**Cause:** Since [another fix](follower-crashes-its-source.md), the count of rows after a copy opens a second connection for replication. Its refusal began the copy again.

**Fix:** If that is refused, the copy's connection gives up its sender. A plain connection takes over its marks, and shows that the server has not restarted meanwhile.

**Test:** `test_a_copy_needs_no_spare_sender`.

**What is left:** The backlog is read within the copy's transaction, whose sender cannot be given up. Without a second one the follower says so, and an erased row stays out although the backlog changes it. No fix was tried. `test_a_change_lets_its_row_in_without_a_spare_sender` is an expected failure.
