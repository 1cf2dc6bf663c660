# `--end` left the slot once either table had been dropped

**Status:** Fixed.

**Found by:** the follow tester.

**How it showed:** It failed, or reported success, and the slot held the log.

**Cause:** It needed both tables, and made a new record if there was none.

**Fix:** It works from the record. Without one it fails, and names the slots that have no follower.

**Test:** `test_the_end_drops_or_names_the_slot_of_a_dropped_table` in `tests/follow/test_postgres_server.py`.

**Cost:** A second `--end` now fails.
