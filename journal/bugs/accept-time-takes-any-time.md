# `accept-time` takes a time far beyond every node's clock

**Status** Open

**Found by** the `usage` tester, at b4b186c

**How it showed** A time a year ahead got `200`. By reading, that turns off the guard against jumping clocks for a year.

**Cause** The time is compared with no clock.

**Fix** None was tried. Comparing it with one node's clock would let one wrong clock refuse it, so the catalog's leader should compare it
with the latest that any node reports.

**Test** `tests/test_misreadings.py`, `test_a_time_far_beyond_every_clock_is_not_accepted`, expected to fail

**Cost** None.
