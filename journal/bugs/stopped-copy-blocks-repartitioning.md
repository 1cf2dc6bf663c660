# A follower that stops in its copy blocks a change of the number of partitions

**Status:** Fixed.

**Found by:** giving the test of half copies its restore into five partitions back.

**How it showed:** A copy from PostgreSQL had ended at a bad row, or by `SIGTERM`. The restore of a later backup was refused with `source_under_way`, and advised
to stop the followers, though none ran.

**Cause:** A batch's position is saved with the next batch. The streams of PostgreSQL and Kafka save the last one when they end, and a copy did so
only when it succeeded.

**Fix:** A copy that ends early saves the position of what it has stored.

**Test:** `test_it_lasts_through_a_restart_and_a_restore` in `tests/follow/test_half_copies.py`, which failed before the fix.

**Cost:** One more request when a copy ends early. A follower that is killed still leaves such a state.
