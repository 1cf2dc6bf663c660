# After the finish, one start of 0.7.0's follower dropped the slot

**Status:** Fixed

**Found by:** the connectors' tester, and a second tester.

**How it showed:** It printed `Copying`. Deleted rows stayed and moved ones were doubled, and the new follower then went on without a word.

**Cause:** 0.7.0 takes a note with a proof for none, and so the source for a new one. The nodes do not read notes, and did not refuse it.

**Fix:** At level 2, a node refuses to take a feed over or to store its changes for a command that names the table's id without the rescues, as only 0.7.0 does.

**Test:** `test_a_follower_of_0_7_0_is_refused_after_the_finish` in `tests/upgrades/test_followers_of_two_releases.py`.

**Cost:** A follower of 0.7.0 that still runs at the finish exits, whatever it follows.
