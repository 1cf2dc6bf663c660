# Two files that start alike and are loaded at the same moment share those rows

**Status** Fixed in part

**Found by** the author of [the check of sources](../sources-of-rows.md)

**How it showed** Both were checked before either was stored, and both got `200`.

**Cause** The check and the write are two steps.

**Fix** A body whose first row is new commits that row's partition last. The one that then finds more of its rows there than it
expected knows that the other is whole, and looks for a fork. If there is one, it deletes its own rows after it, and is refused.
What is left: if that second look is cut short by a fault, the retry finds all its rows stored and succeeds. Files that agree for
over 8,192 rows are not told apart here either.

**Test** `tests/test_sources.py`, `test_of_two_files_that_start_alike_and_come_at_once_one_is_refused`.
`test_files_that_come_at_once_may_part_late` is expected to fail.

**Cost** A second round of commits for a file's first piece and for a body without a key. The refused rows can be read for a moment.

**What failed** A lease on the first row's digest, as a remembered write id, was reasoned through and not built. Nothing can release
it, so a correction just after a load would have waited for it to expire.
