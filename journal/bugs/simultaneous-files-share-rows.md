# Two files that start alike and are loaded at the same moment share those rows

**Status:** Fixed

**Found by:** the author of [the check of sources](../sources-of-rows.md)

**How it showed:** Both were checked before either was stored, and both got `200`.

**Cause:** The check and the write are two steps.

**Fix:** Each swaps the [claim](../sources-of-rows.md#claims) on the first row in the entry that stores that row, before it sends any other. The second swap fails, and that file stores nothing.

**Test:** `tests/loading/test_sources.py`, `test_a_file_that_lost_a_race_is_refused_when_it_is_sent_again`; `tests/test_source_claims.py`,
`test_of_many_files_at_once_one_is_stored_and_nothing_of_the_others`

**Cost:** A second round of commits for a file's first piece and for a body without a key, now also if it has grown.

**What failed:** Taking the refused rows back [deleted acknowledged ones](undo-deletes-acknowledged-rows.md).
A lease on the first row's digest, as a remembered write id, was reasoned through and not built. Nothing can release
it, so a correction just after a load would have waited for it to expire.
0.3.0 committed the first row last and then looked again. The refused file kept its other rows, and passed when it was sent again.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
