# A suspended machine trusted revoked tokens after it woke

**Status:** Fixed.

**Found by:** the review of the known issues.

**How it showed:** From the code: the loop's clock stood still during a suspension, and with it every lease and deadline.

**Cause:** It was `CLOCK_MONOTONIC`.

**Fix:** It is `CLOCK_BOOTTIME`. A virtual machine that is frozen without its kernel counting the pause remains a limit.

**Test:** `test_a_machine_that_was_suspended_trusts_no_token_by_its_old_lease`, which moves that clock through a preloaded library. No real machine was suspended.

**Cost:** None.
