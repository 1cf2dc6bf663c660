# A late file overwrote newer values once their file had been moved away

**Status:** Fixed in 0.10.0.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** Monday's price replaced Tuesday's.

**Cause:** Only files in the folder were compared.

**Fix:** The follower keeps the time of the newest loaded file that has gone, and stops at an older one.

**Test:** `test_a_late_file_stops_it_after_the_newer_has_gone`.

**Cost:** It lists the records at its start, and stops even if the two files share no key.
