# Calls count a table that `--copy-again` has emptied

**Status:** Fixed

**Found by:** the known-issues tester, at 3032c238.

**How it showed:** A follower was cut off after the first batch of its new copy. A query got `200` with 0 rows, though the source had had 50,000 all along.

**Cause:** The copy erases first, and only `status` and the console read `FeedState::copying`.

**Fix:** That state lies in one partition, which every call would then need. So from level 2 on, the entry that empties a partition also marks the table there with the feed's id, and calls, exports and reads by key get `503`.
The follower takes the marks away before it saves that the copy has ended, and so do `--end` and `source forget`, after they have fenced it. Checkpoints, backups and restores carry the marks.

**Test:** `tests/follow/test_half_copies.py`.

**Cost:** The table cannot be read for as long as the copy takes. New fields in `ApplyChanges`, `FeedRequest`, the manifest, a restore's first step and the requests for pages. A first copy, which empties nothing, is seen as it grows, like a load.
