# The counts of cuts took up to 0.8 MB for each partition and table

**Status:** Fixed.

**Found by:** a review of the kept windows.

**How it showed:** Only in a unit test. The memory account did not see them.

**Cause:** Each of 8,192 counts had a key of 40 bytes, and those of rewritten blocks stay until the table is full.

**Fix:** The key is a hash of 32 bits, and there are 6,400. They take at most 72 KiB. The account counts them as a cache, and has them forgotten when memory is short.

**Test:** `Cuts.CountsThousandsAtOnceInLittleMemory` and `Shelf.TheCountsOfCutsGiveWayToOtherMemory`.

**Cost:** Two cuts with one hash may have a block refined needlessly.

**What failed:** We did not try far fewer counts: hundreds of coarse filters would wipe each other's before any block was refined.
