# A quote in a column's name turned off the looks for a long file's later pieces

**Status:** Fixed.

**Found by:** the connectors tester, by reading, at eff5589. An author reproduced it.

**How it showed:** With a column named `size (")`, a file that started like a stored one was not refused once that one's first piece had gone.

**Cause:** `load` wrote the rows that it looks for as JSON without escaping the names, and took the node's `400` to mean that no such row can be stored.

**Fix:** The JSON library writes the names.

**Test:** `test_a_fork_is_seen_if_a_columns_name_has_a_quote` in `tests/test_files_whose_start_has_gone.py`.

**Cost:** None.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
