# A table without a key drops the rows that two files start with

**Status:** Fixed in 0.7.0 by [sources](../sources.md), and tested in `tests/loading/test_sources.py`. The rest of this page is from before that.

**Found by:** the `usage` tester and the `known` tester, at b4b186c

**How it showed:** Two tills' files gave 4 of 6 sales, and deleting one took two rows of the other.

**Cause:** A digest depends only on the rows so far.

**Fix:** A file claims its first row, and the nodes also look for a stored row that goes on otherwise. The second file is refused until it has a `source`, and a deletion keeps shared rows.
See [the design](../sources-of-rows.md). What remains is [a deleted row in a file without a claim](fork-at-an-updated-row.md).

**Test:** `tests/loading/test_sources.py` and `tests/test_source_claims.py`

**Cost:** One read of the touched partitions before a body without a key, and before a file's first piece. Pieces that are stored already go
one at a time. A grown file and a deletion by content scan the table, and need every partition. A claim takes up to 72 bytes, and reading it takes a commit. The manifest and the log have new fields.
