# Beside a full disk, a purge could wait for a copy that nobody asked for

**Status:** Fixed in 0.10.0.

**Found by:** CI, in one run of `test_a_purge_ends_beside_a_full_disk_while_writes_go_on`.

**How it showed:** Three attempts in a row ended after 30 s with "it still waits for group 26 to catch up, for which its disk is too full". Each was followed at once by a copy of that group.

**Cause:** By the log and the code: a purge marks a full replica as overdue once, so that it takes a copy. Any progress clears that mark, also a copy that ends a few entries before the purge's own.

**Fix:** The purge marks it again every 5 s while it waits.

**Test:** `FullFollower.IsCopiedAgainForAPurgeIfItsFirstCopyFallsShort`. We did not repeat the failure on real processes.

**Cost:** While a purge waits for a copy that is refused, its source makes a checkpoint every 5 s in place of every 10.
