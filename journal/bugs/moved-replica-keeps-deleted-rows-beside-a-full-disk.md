# While one disk is full, nodes with room keep deleted rows in replicas that have moved, and the full node copies them back

**Status:** Fixed

**Found by:** the tester of the core fixes, at c77722b. In 0.4.0 the moved replica keeps the rows too. The cycle of erasing and copying back is new with 1e843d6.

**How it showed:** Node 3 of three was below its reserve, and two nodes were added, as `status` advises. Forty rows were deleted after the moves. Six `scrub_interval`s later nodes 1 and 2, active and with room, still had them in their blocks.
The same after `drain 1` had said "node 1 is removed, and can be stopped". `status` names only node 3. That breaks R3, and the README's exception covers only the full node itself.

Node 3 deleted its blocks as 1e843d6 means it to. Twenty seconds later it logged "group 26 was copied from node 1 up to entry 5", and had the deleted row in its files again. After another 15 s it erased them again.
With no full disk, no node has the row after three intervals. No read was seen to return a deleted row.

**Cause:** A removed replica keeps its files until `Steward::is_whole`, which is never so while a voter is full, and it hears of no deletes meanwhile.
`choose_source` also tries the members that the full replica remembers, and `SnapshotServer::open` serves a removed replica. The erased replica asks only for its own old base, and `own_bytes` in `admit` still counts the files that it has deleted.
So the stale copy passes as one that shrinks, and is admitted below the reserve, where the present one is refused.

**Until 0.6.0:** The copying back ended when 1e843d6 was undone. For the moved replica none was tried. It keeps its files on purpose while a voter is behind, since it may hold the only other copy of earlier rows.

**Fix:** A removed replica [does not wait for a full voter](../erasure-on-a-full-disk.md), if a majority with room holds the group.

**Test:** `test_a_replica_that_has_moved_keeps_no_deleted_row_beside_a_full_disk`.

**Cost:** None.
