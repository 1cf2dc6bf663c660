# `table delete --rows` misses the rows that the same file loaded

**Status:** Fixed

**Found by:** the `usage` tester, at b4b186c

**How it showed:** After a quoted blank line, 1 of 3 rows was deleted, and the command exited with 0.

**Cause:** A deletion read with every other column nullable, and so counted a line that the load had passed over.

**Fix:** Rows without numbers are read under the table's own schema. The answer counts the `missing` ones, and the command fails if there are
any.

**Test:** `tests/loading/test_sources.py`, `test_a_deletion_reads_a_file_as_its_load_did`

**Cost:** Such a body is parsed twice.
