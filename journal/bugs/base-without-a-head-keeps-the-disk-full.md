# A purge's base stays on a full disk after a change of keeper

**Status:** Open.

**Found by:** reading the fix of [a purge that does not fit](purge-fills-the-archive-disk.md).

**How it showed:** The archive's disk fills between a purge's base and its head, and the keeper changes. That base stays, and the archive is held up, as `status` says, until there is room for one head.

**Cause:** The new keeper cannot know that the old one's head was refused. If that head still arrives, it names the new base and no other.

**Fix:** None. To remove the base first would leave nothing to restore, should that head arrive and the cluster be lost. Only a head of the new keeper outranks it, and that needs the room.

**Test:** `test_a_new_keeper_frees_the_room_of_a_base_whose_head_did_not_fit` is expected to fail.
