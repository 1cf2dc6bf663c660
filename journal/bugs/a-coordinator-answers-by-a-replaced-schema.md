# A coordinator that has missed a new schema answers by the old one

**Status:** Fixed.

**Found by:** the tester of fences.

**How it showed:** A gateway that was cut off counted no nulls where there were two, refused a new column with `400`, and listed the old columns.

**Cause:** Only the partitions tell a coordinator of a swap, and a query that is folded, refused or answered from the catalog asks none.

**Fix:** Such an outcome waits for a fresh catalog, and the call starts over if a table differs. So does a service's `bad_plan`. A statement that names no table is exempt.

**Test:** `ACoordinatorThatMissedANewSchemaDoesNotGoByTheOld` in `src/sim/swap_test.cc`.

**Cost:** Descriptions, `EXPLAIN`, queries of the catalog and refusals of SQL take a round trip to the catalog's leader, and up to 5 ms more behind another. Without that leader they get `503` or `504`.

**What failed:** Floors in the result groups before each swap cost calls nothing, but would keep the table closed for as long as one of those groups has no leader.
