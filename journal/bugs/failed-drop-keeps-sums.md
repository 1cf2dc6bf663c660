# A purge left files of sums after one error of the disk

**Status:** Fixed.

**Found by:** a review of the kept windows.

**How it showed:** Only in a unit test. After a failed removal, the next purge succeeded and the files stayed.

**Cause:** The discarded `TableSums` stayed on the shelf, and its every step said that it was done. So the replica also made no more sums, and a wanted cut would have kept the keeper spinning. A folder that could not be listed counted as empty, which hid its files from a purge too.

**Fix:** `Shelf::drop` forgets the table even if it fails, so the next step finds what is left. A step fails until the folder has been listed.

**Test:** `ShelfPurge.RemovesWhatAFailedDropLeft` and `ShelfPurge.RemovesWhatCouldNotBeListedAtFirst`.

**Cost:** None.

**What failed:** Nothing.
