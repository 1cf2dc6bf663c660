# A node that has missed a swap refuses the next replacement for good

**Status:** Fixed in 0.10.0, from `upgrade finish` on.

**Found by:** the simulator, once deletes no longer cancelled half of a test's replacements.

**How it showed:** `POST /v1/tables/NAME/stages` without a `Tallyhost-Table-Id` got `404 unknown_table`. The commands always send that header.

**Cause:** The node filled in the id from its own copy of the catalog.

**Fix:** The entry then names no id, and the catalog takes the table that has the name.

**Test:** `Swapping.ANodeThatMissedTheStageLosesNoWriteAndRevivesNoRow`, seeds 6 and 8.
