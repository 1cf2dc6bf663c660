# Sending again what was written during a backup erased rows and brought back deleted ones

**Status:** Fixed.

**Found by:** the operations tester, at b4b186c.

**How it showed:** A plain delete and then a keyed insert ran during a backup. Sent again after the restore, the delete applied and the
insert was swallowed as a repeat. A keyed drop was swallowed too, so a dropped table's rows went into its successor.

**Cause:** A partition brought the keys of all writes up to the moment of its copy, and the catalog those of all changes up to the end.

**Fix:** A backup starts by noting each group's commit index. A remembered write has its place in the log, and a restore leaves out the keys
after that index. The catalog is saved without the keys of later changes. Writes in the moment between the command's start and its fences
still keep their keys.

**Test:** `test_what_was_written_during_a_backup_can_be_sent_again_in_order` and
`test_a_table_that_moves_to_a_new_one_during_a_backup_is_saved_and_the_move_can_be_repeated`.

**Cost:** Manifests have format 3 and backups format 4. A remembered write has one more column; its size was not measured.
