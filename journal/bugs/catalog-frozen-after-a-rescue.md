# After the rescue from a lost majority, nodes ignored every change

**Status:** Fixed.

**Found by:** the `consensus` tester, at b4b186c.

**How it showed:** Revocations got `200` and did nothing, new tables could not be written, and no node was admitted.

**Cause:** A gateway's copy of the catalog was ahead of the recovered group. Every node took the highest number, and ignored the
versions below it.

**Fix:** A version is now named by its number and a hash of the commands that led to it ([the design](../catalog-changes.md)). No
copy of another history counts as fresh, leased or told. The catalog's leader that meets one commits a catalog that is later than
both.

**Test:** `Rescue.TheCatalogGoesPastACopyThatIsAheadOfItsReplicas`.

**Cost:** Catalog format 4, and up to 2.5 KiB more in each copy.
