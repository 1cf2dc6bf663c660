# A slow copy is thrown away and starts again for ever

**Status:** Fixed

**Found by:** the `members` and `writes` testers, at b4b186c.

**How it showed:** With `snapshot_bytes_per_second` at 256 KiB, 147 MiB were sent for 23 MiB of rows, and no copy ended.

**Cause:** The source delayed each chunk of 1 MiB to keep its rate, and the reader gave up the whole copy after 5 s.

**Fix:** The source sizes chunks so that each reader's turn comes within a second. The reader asks for a missing chunk again, three times, and for a smaller one after a timeout.

**Test:** `SlowCopies.EndUnderALowRate` and `SlowCopies.GoOnAfterAStall`.

**Cost:** A source that freezes during a copy is given up after 20 s, not 5 s.
