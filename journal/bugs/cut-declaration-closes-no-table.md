# A `declare-lost` that is cut short closes no table and holds no expiry

**Status:** Fixed in 0.10.0. The expiry is held from `upgrade finish` on.

**Found by:** the tester of the fixes of swaps.

**How it showed:** The asked node died after groups had gone on, and before the catalog had the entry. Partitions then served without acknowledged rows while their tables stayed open to `load`, and rows could expire by a retention that the catalog had gone back to.

**Cause:** The word of an open request ended the doubt of every replica, but only the request's entry closed tables and held the expiry.

**Fix:** Only the catalog's group goes by a word that is not recorded, as was already so for going on without a majority. So no partition loses a write before the tables are closed. The catalog's next leader holds the expiry, by the same note of the keepers by which it [ends the tokens](interrupted-rescue-revives-tokens.md).

**Test:** `Rescue.OnlyTheCatalogGoesOnByAWordThatIsNotRecorded`, and `test_a_rescue_of_the_catalog_holds_the_expiry_though_it_is_cut_short`.

**Cost:** Partitions in doubt go on one commit of the catalog later, and after a command that was cut short only at its repeat, which `status` advises. Such a command may hold the expiry although the catalog went on without its help.

**What failed:** Weighed, not built: the catalog's leader records the declaration itself. A command that its sender takes to have failed would then shut disks out later.
