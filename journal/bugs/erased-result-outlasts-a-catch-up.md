# A result that was erased while a node was away outlasted every purge there

**Status:** Fixed.

**Found by:** the core tester.

**How it showed:** A node caught up by a copy of what it lacked, and its eraser ran within the load. After two purges the answer was still in its files.

**Cause:** The copy has an erasure's mark before its tombstone. The eraser compacted in between, and removed the mark.

**Fix:** `load_dump` writes the marks in its last batch, with the progress. This also holds for a copy from an earlier release. It does not find what was left before.

**Test:** `Dump.AnEraserThatRunsWithinALoadLeavesTheMarksOfTombstonesYetToCome`.

**Cost:** The marks of one copy are in memory until its load ends.
