# A load that another had overtaken was told to correct the file

**Status:** Fixed.

**Found by:** a full run of the tests, at 08853667.

**How it showed:** A paused load woke after another had loaded more of its file. Its refusal offered only `--if-changed=edited` and `--if-alike=other`.

**Cause:** The check that tells rotations from edits came before the refusal for an earlier copy, and did not name that case.

**Fix:** Its message names it.

**Test:** `test_no_row_is_lost_doubled_or_brought_back`, which meets the race only at times.

**Cost:** None.
