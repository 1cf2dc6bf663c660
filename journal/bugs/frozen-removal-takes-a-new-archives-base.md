# A keeper that froze within a removal deleted the first base of a new archive

**Status:** Fixed.

**Found by:** reading the fix of [a late sweep](late-sweep-empties-a-new-archive.md).

**How it showed:** A purge hung while it removed the first era. The folder was deleted and another archive begun there. Once the keeper woke, that archive could not be restored.

**Cause:** Every archive's first era was `blocks/0`, and no check can guard a removal that has begun.

**Fix:** The first era takes its number from the label's random id. Two archives share it once in a million times. One that has an era 0 keeps it, so a new archive that a node of 0.7.0 begins is not protected.

**Test:** `test_a_removal_that_stood_still_takes_nothing_of_a_new_archive`.

**Cost:** None. Each span names its era, so 0.7.0 reads and continues such an archive.
