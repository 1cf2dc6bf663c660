# `table purge` gave up on a backup after 90 s

**Status:** Fixed.

**Found by:** reading the code of [the holds](../backup-holds.md), at d7bdfce, and the `operator` tester.

**How it showed:** The manual says that a purge waits for a running backup, and for two minutes after a killed one. The command failed after 90 s.

**Cause:** The refusal looked like any other passing one, and those are borne for a minute.

**Fix:** It has its own reason, `held_by_backup`, for which the command goes on asking for up to seven hours.

**Test:** `test_a_purge_outwaits_a_hold_that_lasts_longer_than_it_bears_failures` in `tests/backups/test_holds_under_faults.py`.

**Cost:** None.
