# A bad sector in the result store or the log was never repaired

**Status:** Fixed in part.

**Found by:** the `storage` tester, at b4b186c.

**How it showed:** With `EIO` at one offset of a table file, a result got `503` for good beside two sound replicas. In the log, it kept the
node from starting.

**Cause:** Only wrong bytes counted as damage there.

**Fix:** A result group whose read gets `EIO` four times in half a second stops, and takes a peer's copy over its range. The rest is open. The bad
file stays in the store, where it can keep that from opening or compacting, and a node with a bad sector in its log still stops at its
start. The operator moves `results` or `log` away, and the node copies from its peers.

**Test:** `test_a_bad_sector_in_the_result_store_is_repaired_from_the_peers` and `test_a_bad_sector_in_the_log_is_repaired_from_the_peers` are
expected to fail. `test_a_node_whose_unreadable_folder_was_moved_away_is_repaired` shows the way back.

**Cost:** None.

**What failed:** Setting the store or the log aside after such a read [destroyed](passing-read-error-destroys-results.md)
[everything](passing-read-error-destroys-log.md) when all nodes met a passing error. It is safe only once the peers have shown that they
hold every group, and a node has no way to ask them that.
