# A second run of `restore` let the first finish after a rescue

**Status:** Fixed.

**Found by:** a tester, as a lead. A unit test confirmed it.

**How it showed:** A restore was running when disks were declared lost, and a second run of the command began. The first could then open the cluster, before the second had sent again what the lost disks took along.

**Cause:** A declaration left [one mark](restore-misses-a-rescue.md) for all runs, and the start of any run cleared it.

**Fix:** Each run has a random number. The catalog lists the runs that began after the last declaration, and only those may finish.

**Test:** `RestoreRuns.OneThatBeganBeforeADeclarationCannotFinishThoughAnotherHasBegunSince`.

**Cost:** The list takes the mark's place, and the first and last entry of a restore have one more field, within format 6 of the catalog.
