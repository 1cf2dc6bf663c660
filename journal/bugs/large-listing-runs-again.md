# A large listing was run again and again while its answer was on the way

**Status:** Fixed.

**Found by:** the tester of limits, at 13bb2623.

**How it showed:** Three listings of 50 MB over links of 300 Mbit/s ran 27 times, moved 1,872 MB, and two got `503`.

**Cause:** An answer that is not stored came in one message. Meanwhile the entry node took the coordinator for silent and tried a detour, which dropped the arriving reply, and the repeat ran anew.

**Fix:** From level 4 on, the coordinator holds such an answer and the entry node reads it in pieces. If it is lost amid them, the call runs again. At any level, the first try at a node stays open when the way to that node changes.

**Test:** `Listing.*` in the simulator. The three listings now run three times and move 165 MB.

**Cost:** One round trip for each MiB. The entry node counts the answer against its memory, and may refuse it with `503 no_memory`.

**What failed:** Nothing.
