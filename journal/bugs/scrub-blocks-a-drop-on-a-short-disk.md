# On a short disk, a scrub or purge makes a drop free nothing

**Status:** Open

**Found by:** the second storage fix tester. b4b186c has it too.

**How it showed:** With 6 MiB free, a scrub rewrote blocks that had deleted rows. Every later checkpoint failed for want of room, and a drop of 40 MiB freed nothing.

**Cause:** Only the relief of a short disk checks that a rewritten block fits. A checkpoint saves new blocks before it deletes any.

**Fix:** None was tried. Every merge should check the room, and a checkpoint that lacks it should fall back to the sources of an unsaved merge.

**Test:** `test_a_drop_frees_a_short_disk_after_a_scrub_or_purge`, which is expected to fail.

**Cost:** None.
