# A wrong join of rows since a recent time is published

**Status:** Fixed

**Found by:** the tester of the calls' mends, at 19dbda9. A fix caused it: 07518f0, for [the trial that outlasted the deadline](join-trial-outlasts-the-deadline.md).

**How it showed:** A stage sums the payments at shops with `opened >= args.since`, through a `std::set` of shops. With a `since` in 2024 it gets `wrong_join`. With 2026-01-01 it gets `200` and 70, where 1,000 is right.
The same goes for `ts >= args.since` on the payments. f1ed709 refuses all of these, and 0.3.0, which has no trial, none. So the trial is blind for every "last 30 days" that `partition` tests.

**Cause:** Made-up times were days apart, and reached the year 4700. They are now minutes apart from 2024-01-01, and end in November 2025, so no made-up row is recent.

**Fix:** [The trial's values](../join-trial.md) now come from the arguments, which are decoded, and from the code. They include each time in the arguments with its two neighbours, the times that the code compares with, and the year 2100.

**Test:** `test_a_wrong_join_of_recent_rows_is_refused` in `tests/joins/test_joins_under_arguments.py`

**Cost:** The trial runs on up to four sets of rows in place of one; [its page](../join-trial.md) has the cost.
