# A new reading of a topic erased the rows that had been deleted and made again

**Status:** Fixed.

**Found by:** the connectors' tester.

**How it showed:** In a table with `version_by`, a topic of plain rows had version 1 of a row, a tombstone, and version 2. After `--end`, or
under a new `--source`, the next reading left the table without the row.

**Cause:** A tombstone keeps the stored row's version. In the second reading that was 2, which made the later message stale.

**Fix:** A source that begins in a table with rows dates its tombstones by the topic until it has caught up. Each erases the row and keeps
the highest version of its key's earlier messages, which a restarted follower reads again. If none is known, it adds no kept version.
That holds [only where a later message may have given the row](tombstone-forgets-the-stored-version.md).

**Test:** `test_a_new_reading_keeps_rows_that_were_made_again`.

**Cost:** A flag of level 2 in the topic's note, and up to 50 MB in the follower. Such a row is absent from its tombstone until its next
message. At level 1 nothing saves that flag, so a follower that is restarted midway still keeps the stored version of a key without a known
earlier message.

**What failed:** To spare a stored row with a greater version was weighed. A topic that has been cut back would then fail to delete a row.
