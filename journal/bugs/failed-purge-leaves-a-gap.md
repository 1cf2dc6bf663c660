# A purge that failed at the archive left a gap in it

**Status:** Fixed

**Found by:** a reviewer of earlier fixes, by reading.

**How it showed:** The keeper had a wrong key, and a purge failed. Once the key was right, the times in between could not be restored.

**Cause:** The nodes cut their logs before the archive was asked.

**Fix:** A purge is refused before it begins if the keeper reports that the archive is held up. A fault that comes later can still leave a gap, among times that the purge was to drop.

**Test:** `test_a_purge_that_fails_on_the_key_leaves_no_gap`.

**Cost:** A broken archive must be mended or abandoned before the nodes' files are purged. The command failed then before, too.
