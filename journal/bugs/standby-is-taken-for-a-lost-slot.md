# A standby that answers during a restart breaks the feed

**Status:** Fixed.

**Found by:** the connectors' tester.

**How it showed:** With two hosts in the URL, a restart of the primary needed `--copy-again`.

**Cause:** The standby has the primary's identifier and lacks its slot.

**Fix:** A server in recovery that lacks the slot or the log is tried again, and no break is saved.

**Test:** `test_a_standby_that_answers_during_a_restart_is_no_break` in `tests/follow/test_postgres_gaps.py`.

**Cost:** None.
