# A held last line was stored over a newer file

**Status:** Fixed

**Found by:** the follow tester

**How it showed:** A paid row became open again.

**Cause:** Newer files were loaded while an older one held a line back.

**Fix:** Where order counts, newer files wait. If the writer has gone, the follower stops and names `--last-line`.

**Test:** `test_a_held_line_is_not_overtaken`

**Cost:** A stalled writer delays newer files.

The report's script takes that stop for a failure of its set-up. The test has the same case, and checks the table after the stop and after `--last-line=whole`.
