# A backup failed if a node had only a few MiB free

**Status:** Fixed in 0.7.0: a backup reads results from the live store. The rest of this page is about 0.6.0.

**Found by:** a tester, as a lead. It was confirmed at c1e4fcb.

**How it showed:** With 6 MiB free, `backup` failed after minutes. The node had "no room for a copy of 30 bytes of results".

**Cause:** The node rewrote every block with deleted rows for the backup. And it refused any dump of results once less than 32 MiB was free.

**Fix:** The [command rewrites the blocks](../backup-holds.md), and a dump may always take a sixteenth of what is free. A result group
that is larger than that is still refused on a disk that takes no new calls, since the dump would use up the room of the log.
To do without files, the node would have to serve the group from a snapshot of its key-value store for as long as the copy takes. Such a snapshot keeps erased results through a purge, and must outlast the setting aside of the store. That was not tried.

**Test:** `test_a_backup_needs_next_to_no_room_on_a_node`. `test_a_backup_needs_no_room_for_a_copy_of_results` is expected to fail.

**Cost:** None.
