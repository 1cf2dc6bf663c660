# Usual spellings of times were refused

**Status:** Fixed

**Found by:** the tester of clients and the tester of public bug reports.

**How it showed:** JDBC's `setDate` and `setTime`, a zone's name, `infinity` and `PT30H` got errors.

**Cause:** Constants were read as the cells of files are.

**Fix:** They are read. An infinity can only be compared with.

**Test:** `tests/postgres/statements/times.test`.

**Cost:** None.
