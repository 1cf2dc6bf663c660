# On a short disk, a scrub or purge makes a drop free nothing

**Status:** Fixed.

**Found by:** the second storage fix tester. b4b186c has it too.

**How it showed:** With 6 MiB free, a scrub rewrote blocks that had deleted rows. Every later checkpoint failed for want of room, and a drop of 40 MiB freed nothing.

**Cause:** Only the relief of a short disk checks that a rewritten block fits. A checkpoint saves new blocks before it deletes any.

**Fix:** Every merge first claims room for what it takes out of files, and all claims and unsaved rows together get half of the free space. A
purge that gets none says so. If the disk fills after a merge and the checkpoint fails, the replica starts again from its last checkpoint,
which still has the sources, and merges no saved block until a checkpoint has succeeded.

**Test:** `test_a_drop_frees_a_short_disk_after_a_scrub_or_purge`, and `ShortDiskMerges.*`.

**Cost:** One look at the free space for each merge of saved blocks (not measured). An undo takes the replica out of service for a moment.
