# `accept-time` took a time far beyond every node's clock

**Status:** Fixed.

**Found by:** the `usage` tester and the operations tester, at b4b186c.

**How it showed:** A time a year ahead got `200`, and status named nothing. When the clocks later jumped a year, every row
expired.

**Cause:** The time was compared with no clock.

**Fix:** A time that is over 30 s ahead of every node's clock is refused. If only a few clocks have reached it, it is taken, and
status warns until `accept-time` is run with a right one.

**Test:** `test_a_time_far_beyond_every_clock_is_not_accepted`, `Diagnosis.ATimeThatWasAcceptedFromOneWrongClockIsNamed`.

**Cost:** One sweep for each `accept-time`.
