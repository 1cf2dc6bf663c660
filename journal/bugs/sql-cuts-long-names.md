# SQL cut names to 63 bytes

**Status:** Fixed

**Found by:** a tester of SQL, at 305858cc.

**How it showed:** A table took two columns of which one's name was the other's first 63 bytes. The sum of the longer gave that of the shorter, and
`export --where` wrote no row and exited with 0. Aliases were cut too.

**Cause:** libpg_query cuts a name as PostgreSQL does, and only says so in a notice.

**Fix:** The parser never sees a name of 63 bytes or more. The pass that takes out a statement's constants also puts a number of 63 digits in the place of each such name, and
the names return as the tree is read. Every other name is shorter, so none can be taken for a stand-in. To refuse long names was simpler, but they are the headers of surveys.

**Test:** `tests/query/statements/long_names.test`, and `test_a_condition_tells_long_names_apart`.

**Cost:** A long name cannot be written with escapes, as `U&"..."`.
