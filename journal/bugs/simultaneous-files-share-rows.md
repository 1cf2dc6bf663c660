# Two files that start alike and are loaded at the same moment share those rows

**Status:** Fixed in part

**Found by:** the author of [the check of sources](../sources-of-rows.md)

**How it showed:** Both were checked before either was stored, and both got `200`.

**Cause:** The check and the write are two steps.

**Fix:** A body whose first row is new commits that row's partition last. The one that then finds more of its rows there than it
expected knows that the other is whole, and looks for a fork. If there is one, it is refused, and its rows stay.
What is left: sent again without a key, it finds all its rows stored and succeeds. A client does that if a fault cuts the second look short.

**Test:** `tests/test_sources.py`, `test_of_two_files_that_start_alike_and_come_at_once_one_is_refused` and `test_files_that_come_at_once_may_part_late`.
`test_a_file_that_lost_a_race_is_refused_when_it_is_sent_again` is expected to fail.

**Cost:** A second round of commits for a file's first piece and for a body without a key. The user must delete the refused file.

**What failed:** Taking the refused rows back [deleted acknowledged ones](undo-deletes-acknowledged-rows.md).
A lease on the first row's digest, as a remembered write id, was reasoned through and not built. Nothing can release
it, so a correction just after a load would have waited for it to expire.
