# A new schema that 0.9.0 began is swapped in after the finish, and drops live rows

**Status:** Fixed.

**Found by:** the tester of the fixes of swaps.

**How it showed:** A `load --replace --schema` with another scale in the key outlasted the upgrade. It ended with status 0, 90 live rows were missing, and 90 deleted ones came back.

**Cause:** The stage's schema had no `Heritage`. Its swap was refused only while the level was 3.

**Fix:** The catalog refuses to swap in a new schema without a heritage, with `409 begun_before_upgrade`, if the table has `version_by` or the cluster has had a service.

**Test:** `Staging.ANewSchemaThatWasBegunBeforeTheFinishIsNotSwappedInOverDeletedVersions`.

**Cost:** Such a load must be run again, and learns so only at its end.

**What failed:** Nothing.
