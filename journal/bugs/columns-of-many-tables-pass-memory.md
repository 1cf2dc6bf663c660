# `pg_attribute` was refused with about a thousand wide tables

**Status:** Fixed

**Found by:** the fixer of the nodes' memory.

**How it showed:** `422 memory`, also for the columns of one table.

**Cause:** Each row was kept as a list of named cells, about 2 KB, until the columns were built.

**Fix:** A first pass counts the rows, and the second writes into the columns. Fields that always have the same value share one column.

**Test:** `test_the_columns_of_many_wide_tables_can_be_listed`.

**Cost:** Two passes.
