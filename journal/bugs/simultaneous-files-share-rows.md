# Two files that start alike and are loaded at the same moment share those rows

**Status** Open

**Found by** the author of [the check of sources](../sources-of-rows.md)

**How it showed** Both are checked before either is stored, and both get `200`.

**Cause** The check and the write are two steps.

**Fix** None was tried. The first row's partition could hold a lease on its digest, from the check until the write has ended.

**Test** `tests/test_sources.py`, `test_a_fork_is_seen_between_files_that_come_at_the_same_moment`, expected to fail

**Cost** None.
