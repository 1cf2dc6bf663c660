# The renewal of a backup's holds got `200` though no partition had it

**Status:** Fixed.

**Found by:** reading the code of [the holds](../backup-holds.md), at d7bdfce.

**How it showed:** A node that could reach no leader answered `200`. The command so stayed with that node, and the holds would end after 90 s while its other threads copied through sound nodes.

**Cause:** The node ignored the outcomes.

**Fix:** It answers `503` if any partition has missed the renewal. The command then tries the next node a second later.

**Test:** `test_a_renewal_that_reaches_no_leader_fails` in `tests/backups/test_holds_under_faults.py`.

**Cost:** While a partition has no leader, the others get more renewals.
