# A large file's deletion times out under three options at once

**Status:** Fixed in 0.7.0 by [sources](../sources.md), and tested in `tests/loading/test_file_deletions.py`. The rest of this page is from before that.

**Found by:** the tester of the last fixes, at f7a5004. [The further readings](advised-option-doubles-a-grown-file.md) caused it.

**How it showed:** With `--timezone`, `--decimal-mark=comma` and `--quotes=text`, deleting a file of 62 MiB from a table without a key failed after 90 s, on three nodes that shared two cores. 0.5.0 took 18 s, and two of the options take 26 s. A grown file's load took four times as long.

**Cause:** By reading: each option doubles the readings, and all seven must fit into one `write_deadline`.

**Fix:** None was tried. The readings stay, since the bug that they ended doubled rows in silence.

**Test:** None. It depends on the cores' speed, and takes minutes.

**Cost:** None.
