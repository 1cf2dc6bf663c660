# After a restore into other partitions, a followed truncation erased the rows of clients

**Status:** Fixed.

**Found by:** a reviewer of earlier fixes.

**How it showed:** A client added a row to a followed table, and its backup of 3 partitions was restored into 1 or 8. A `TRUNCATE`
in the source then emptied the table, where [it should have stopped the follower](truncation-erases-other-writers-rows.md).

**Cause:** The first step of a new partition lacked `has_plain_rows`.

**Fix:** A new partition has the mark if a donor has it and has rows. The code names every member of a partition's table, so a new
member does not compile until it is dealt with.

The rest of a partition's state was compared too. Floors and holds belong to the old cluster. Places matter only to backups of format 4.
What a partition has taken of a source matters only beyond the source's record, and such a state is refused. Unkeyed write ids serve
only resends by the old nodes. All else is carried over.

**Test:** `test_a_restored_table_knows_whether_a_client_wrote_rows`.

**Cost:** None.
