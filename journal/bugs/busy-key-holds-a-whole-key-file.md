# Reading or deleting a busy key decoded all of its key pages at once

**Status:** Fixed.

**Found by:** the `engine` tester, at c1e4fcb.

**How it showed:** A delete of a key with 1.3 million rows of 100 sparse columns took a node with a `memory` of 512 MiB to 1,033 MiB.

**Cause:** A search reads all of its pages of a file first, so that the blocks can stand in for a damaged one. Nothing bounded them.

**Fix:** A search gives up at an eighth of the row cache, and reads that file's blocks one at a time.

**Test:** `KeyFileSize.AKeyWithTooManyPagesIsReadFromTheBlocks`.

**Cost:** Such a search decodes those pages in vain, and then runs as it would without the file (not measured).

**Since:** Tests named here were removed in bdf37080, when key files were redesigned.
