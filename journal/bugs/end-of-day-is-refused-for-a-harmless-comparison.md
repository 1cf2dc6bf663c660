# A fine end of a day gets a 400 for a comparison that changes no answer

**Status:** Fixed

**Found by:** the tester of the SDK fixes, at 57feff9. The fix cbc2817 caused it: 0.4.0 answers these calls exactly.

**How it showed:** A window ran from midnight to 23:59:59.9999999. A reducer that answers `round<hours>(to - from)` got a `400` where 0.4.0 gave 24. So did a handler that chooses between equal plans by `to - from >= days(1)`, and `std::min(done, to)` with a row at the next midnight. The first two need no row on an edge, so the journal's cost leaves them out.

**Cause:** Any comparison that comes out otherwise refuses the call, also those within `std::chrono::round` and `std::min`, whose results are the same.

**Fix:** `std::min`, `max` and `clamp` of times note nothing, since the two times are equal in one of the runs if the choice differs. `round`, `floor` and `ceil` note their result in place of their comparisons, wherever those comparisons used to show that it differed.

**Since 0.7.0:** An [`Instant`](../arguments.md#times) keeps its digits, a `Time` refuses them, and no function runs twice.

**Test:** `test_a_fine_end_that_chooses_between_equal_ways_is_answered` in `tests/sdk/test_fine_times.py`.

**Cost:** None.

**What is left:** The service's own comparison, such as `to - from >= days(1)`, still refuses the call if it comes out otherwise. All that the SDK sees is that a comparison differs and the outcomes agree. It sees just the same of [a closed window whose edges cancel out](two-fine-times-cancel-out.md), where both outcomes are wrong.
