# A principal that was made during a backup got another id after the restore

**Status:** Fixed in 0.7.0: [an ordinal is a hash of the name](../what-a-rescue-forgets.md#ids). The rest of this page is about 0.6.0.

**Found by:** the `operator` tester, at d7bdfce.

**How it showed:** Its rows in a table without a key got other digests when they were sent again. A later deletion that named them by their digests then deleted nothing.

**Cause:** The digest of a keyed write rested on its principal's id. A restore spends ids: those of principals that were made while the backup ran, since it may hold their results, and one for the admin that it makes if the backup has no `admin`.

**Fix:** The digest rests on the principal's *ordinal*, its place in the order in which principals were made. That is its id in every cluster that was never restored, so no stored digest changes. An id that a restore spends takes no ordinal, so principals that are made again in their first order get their first ordinals under new ids. Those that were made while the backup ran are saved with their own ids, without rights or tokens, up to the first that was removed again or took an earlier name.

**What is left:** A principal named `admin` that was made after a backup without one keeps the ordinal of the restore's admin. To give it its first one [doubled rows](stand-in-admin-doubles-a-repeat.md).
`RestoredPrincipals.AnAdminThatCameAfterTheBackupGetsItsFirstOrdinal` is expected to fail. Step 5 of the restore has the operator remove the restore's admin first, after which the new one gets its first ordinal
(`AnAdminGetsItsFirstOrdinalIfTheRestoresOwnWasRemovedBefore`). A fix could keep the ordinal of a key's first use with its claim. That changes the formats of the catalog and of claims, and was not built.

**Test:** `tests/backups/test_principals_after_a_restore.py`, and `RestoredPrincipals.GetTheirFirstOrdinalsAndNoIdOfAnother` for all short histories.

**Cost:** A restored cluster lists such a principal before it is made again. One that came and went while the backup ran must be made again too, as any later one must. Backups of earlier releases still skip the ordinals of principals that were made while they ran. The catalog has two more fields, within format 6.

**What was rejected:** A digest that rests on the name. A principal that is made anew under an old name would then have its rows counted as duplicates of the earlier one's, and existing clusters could not switch.
