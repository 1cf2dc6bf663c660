# A wrong join of rows since a recent time is published

**Status:** Open

**Found by:** the tester of the calls' mends, at 19dbda9. A fix caused it: 07518f0, for [the trial that outlasted the deadline](join-trial-outlasts-the-deadline.md).

**How it showed:** A stage sums the payments at shops with `opened >= args.since`, through a `std::set` of shops. With a `since` in 2024 it gets `wrong_join`. With 2026-01-01 it gets `200` and 70, where 1,000 is right.
The same goes for `ts >= args.since` on the payments. f1ed709 refuses all of these, and 0.3.0, which has no trial, none. So the trial is blind for every "last 30 days" that `partition` tests.

**Cause:** Made-up times were days apart, and reached the year 4700. They are now minutes apart from 2024-01-01, and end in November 2025, so no made-up row is recent.

**Fix:** None yet. The times could lie around those in the stage's arguments, or be spread over some decades.

**Test:** `test_a_wrong_join_of_recent_rows_is_refused[2026]` in `tests/test_joins_that_the_trial_misses.py` is expected to fail. Case `[2024]` is the control.

**Cost:** None.
