# Backups starved themselves, each other and repairs, and ended at a second restart

**Status:** Fixed.

**Found by:** the `operator` and `storage` testers, at b4b186c.

**How it showed:** A cluster whose result groups took 8 s to copy could not be backed up. Two backups, or a backup and a repair, through one
node closed each other's snapshots. A second failure over a minute after the first ended a backup at once.

**Cause:** A snapshot's reader was known only by the node that asked. A repeated request ordered another snapshot and took another place.
The command's patience ran from its first failure.

**Fix:** A backup has an id, and a reader's repeated request joins the snapshot that is being made or takes the one that is ready. Backups
have four places and nodes eight, and a backup waits in line. Its patience starts again whenever it has advanced, and it keeps the files
that the next snapshot has too.

**Test:** `test_backups_and_a_repair_through_one_node_do_not_close_each_others_snapshots`,
`test_a_backups_repeated_request_takes_the_snapshot_of_its_first` and `test_a_backup_keeps_the_files_that_it_had_before_a_failure`. The
minute of patience has no test of its own.

**Cost:** A node may hold twelve snapshots open in place of eight.
