# Deleting one file took another's rows if they agreed for 8,192 rows

**Status:** Fixed

**Found by:** the loading fix tester, in the fix of [files that start alike](../sources-of-rows.md)

**How it showed:** An earlier release had stored two files that part at row 9,001. Deleting one left 2 of the other's 9,002 rows.

**Cause:** A deletion looked for forks only among its first 8,192 rows.

**Fix:** It looks at all of them, from the end, in rounds. So does the file that comes second of two simultaneous ones.

**Test:** `tests/loading/test_sources.py`, `test_a_deletion_keeps_another_files_rows_however_late_they_part`

**Cost:** Every partition was sent 8 bytes for each row of the file, [until that was mended](large-deletion-never-ends.md). Deleting 2 million rows from 96 partitions took 8.4 s, in one run on a
loaded machine. With 24 bytes a row and smaller rounds it took 18.9 s. The time before the fix was not measured.
