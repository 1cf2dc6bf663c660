# One read of a key took a node past `memory`, and made a key file 28 times its table

**Status:** Fixed.

**Found by:** the `engine` tester, at c1e4fcb.

**How it showed:** Two million rows, each with one of 1,000 texts of 1,000 bytes, took 34 MiB in blocks. One read by key made a key file of
942 MiB, all of which was in memory first.

**Cause:** A block stores a text once, and a key file once in each page. Every bound went by the blocks.

**Fix:** A column of texts is left out of a file that it would take beyond twice its blocks and 16 bytes a row, and that replica does not try it again. The
lease of memory follows the pages' real size.

**Test:** `KeyFileSize.TextsThatRepeatOnlyAcrossPagesAreLeftOutOnce`.

**Cost:** Reads by key of such a column go to the blocks, as they do before a file has been made (not measured).
