# Updates of a partition that was briefly detached are missed

**Status:** Fixed.

**Found by:** a reviewer of earlier fixes.

**How it showed:** A partition was made, filled, detached, updated and attached between two looks. The follower kept the old values.

**Cause:** An attached partition was only counted, and updates keep the count.

**Fix:** One that has rows stops the follower again. Transaction ids cannot show that its rows came later, as their order is not that of the
commits.

**Test:** `updated_while_detached` in `tests/follow/test_postgres_backlogs.py`.

**Cost:** One that is attached empty and filled before the next look [stops it needlessly](needless-stops-of-a-postgres-follower.md).
