# A result group that was rescued from a fresh copy called its only replica damaged

**Status:** Fixed.

**Found by:** the tester of the gaps between the other parts.

**How it showed:** Two disks of three were lost just as the third node installed a copy. After `declare-lost`, a group said that its store did not match the log, and refused calls for good. It showed in one run of three.

**Cause:** A dump reads the live store, so it can hold later entries than its checkpoint names. The rescued group wrote other entries at those places.

**Fix:** A dump says up to which entry it goes, and a peer installs it at that position. Pinning a snapshot in `freeze` was not chosen: the store can be closed and set aside while a dump waits.
A lender of 0.7.0 still names the earlier position, and so does one that has restarted and does not yet know that those entries are committed.

**Test:** `Cases.ACopyIsInstalledAtTheLastEntryThatItHolds` and `Results.ADumpSaysHowFarItGoes`.

**Cost:** None.
