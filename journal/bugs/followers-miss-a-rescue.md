# Followers did not notice changes that a rescue had lost

**Status:** Fixed

**Found by:** the authors of earlier fixes, by reading.

**How it showed:** A partition went on from an older replica, and the follower went on from the position in its record.

**Cause:** Only `load` compared a record with the declared losses.

**Fix:** The record of a database or a topic keeps their mark. Each batch names the mark that its follower has seen, so a running one learns of a new one too. It then stops until the source is read anew, or `--skip-lost` is given.

**Test:** `tests/follow/test_feeds_after_a_rescue.py`.

**Cost:** Every declaration that may have taken a majority stops all such followers, even if it lost nothing. A source of 0.7.0 takes the mark that it first meets.
