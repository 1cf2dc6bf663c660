# Statements that waited for a lost partition stopped their principal's other statements

**Status:** Fixed from level 4 on.

**Found by:** the core tester, at 13bb2623.

**How it showed:** With one partition without a majority and 100 statements over all rows waiting, one for a sound partition got no answer in 5 s.

**Cause:** Each kept its room in the entry node's window for its whole minute, and all of a principal's statements are one kind.

**Fix:** A coordinator tells the entry node when a call with a deadline over 2 s has lacked a leader for 250 ms, and that gives its room back.

**Test:** `LostPartition.StatementsThatWaitForItHoldUpNoOthers`.

**Cost:** When the partition returns, all those calls go on at once.

**What failed:** Nothing. A call that waits for its result group, comes by a detour, or has joined another under its key still keeps its room.
