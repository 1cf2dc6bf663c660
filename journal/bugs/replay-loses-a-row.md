# A connector's replay lost a row of a mirror, or brought an erased one back

**Status:** Fixed in 0.10.0.

**Found by:** the tester of clients and connectors. The loss was in no release.

**How it showed:** An insert that waited at a unique index had a lower LSN than the delete before it. In a replay the delete was applied again, and the insert passed over. And a row's last event was always applied again, which undid a client's delete.

**Cause:** A row's events were ordered by their LSNs, and a repeat of the last did not count as a repeat.

**Fix:** A seen event is passed over if it is the row's last, or if that surely came later: it was new while no message of the topic was missing, or both its LSN and its commit are later. Any change without an LSN, and a truncation, ends what is known of a row. A move is passed over only if it is a repeat for both rows. A start takes all earlier messages for applied, since nothing says which repeats the last follower knew. So a restart amid a replay applies the rest again: `test_nor_does_a_replay_with_a_restart_in_it` is expected to fail.

**Test:** `test_a_replay_loses_no_row_whose_last_change_was_logged_first`, `test_a_replay_brings_no_erased_row_back`, `test_a_replay_fills_a_truncated_table_again`, and the seeded `Replays.EachRowEndsWithItsLastEvent`.

**Cost:** 16 bytes more for each remembered row. In a topic that lacks its first messages, two commits of one row within a millisecond are both applied again.

**What failed:** To pass over every seen event: one that has been forgotten looks new and takes its row back, and then the seen ones must mend that.
