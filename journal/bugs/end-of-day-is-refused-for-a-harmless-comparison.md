# A fine end of a day gets a 400 for a comparison that changes no answer

**Status:** Open

**Found by:** the tester of the SDK fixes, at 57feff9. The fix cbc2817 caused it: 0.4.0 answers these calls exactly.

**How it showed:** A window ran from midnight to 23:59:59.9999999. A reducer that answers `round<hours>(to - from)` got a `400` where 0.4.0 gave 24. So did a handler that chooses between equal plans by `to - from >= days(1)`, and `std::min(done, to)` with a row at the next midnight. The first two need no row on an edge, so the journal's cost leaves them out.

**Cause:** Any comparison that comes out otherwise refuses the call, also those within `std::chrono::round` and `std::min`, whose results are the same.

**Fix:** None was attempted. Give `round`, `floor`, `ceil`, `min` and `max` of times forms that note nothing, and name the remaining refusals in the changelog.

**Test:** `test_the_rounded_length_of_a_window_with_a_fine_end_is_answered` in `tests/test_fine_end_of_a_day.py`

**Cost:** None.
