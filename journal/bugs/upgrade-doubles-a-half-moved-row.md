# A row whose move 0.7.0's follower had half done was doubled

**Status:** Fixed

**Found by:** the connectors' tester.

**How it showed:** 0.7.0's follower was killed among moves of rows with long texts, and the new one went on. In 6 of 10 runs a row stayed under both keys.

**Cause:** 0.7.0 gives the new row the first position of such a change, and this release gives that to the leave, which so counted as applied.

**Fix:** 0.7.0 sends each half as a batch of its own, so the record shows such a move. The follower finishes it in that order.

**Test:** `test_a_move_that_0_7_0_has_half_done_doubles_no_row` in `tests/upgrades/test_followers_of_two_releases.py`.

**Cost:** That one row is under both keys for a moment, as in 0.7.0.
