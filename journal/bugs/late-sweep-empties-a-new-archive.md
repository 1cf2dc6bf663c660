# A keeper that had stood still removed the blocks of a new archive

**Status:** Fixed.

**Found by:** the tester of the fixes to rescues and archives. 92c42c8f caused it. Before that, only a running purge could do so.

**How it showed:** While the keeper of a once purged archive was frozen, the folder was moved aside and a new archive begun in its place. The keeper woke and removed `blocks/0`.

**Cause:** The sweep removed all below its own era by a fresh listing, on the strength of a check of the label from before the freeze.

**Fix:** A sweep or purge lists first, then checks that the label and the latest head are still its own, and removes only what it has listed. Stray eras get the same check.
No store offers a conditional removal of a folder. A freeze after the check is [made harmless in another way](frozen-removal-takes-a-new-archives-base.md).

**Test:** `test_a_keeper_that_stood_still_removes_nothing_of_a_new_archive`.

**Cost:** A listing and two reads for each folder in which something is removed.
