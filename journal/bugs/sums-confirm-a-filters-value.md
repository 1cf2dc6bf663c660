# After a purge, the files of sums confirmed a guess of a filter's value

**Status:** Fixed.

**Found by:** the review of the known issues.

**How it showed:** From the code: the index named a family by a plain hash of its filters.

**Cause:** The name had no salt.

**Fix:** From level 4, an item with filters has a random salt, which only the menu holds, and which so leaves the disks with the value. Earlier items get one at the rate of six a minute.

**Test:** `MenuPlanning.AGuessOfAFiltersValueDoesNotGiveTheNameOfItsSums`.

**Cost:** A field of the menu's items. After the upgrade, each filter's sums are made again once.

**What failed:** A salt for each purge, as proposed, would have had every purge make all filtered sums again.
