# After a rejected update from Debezium, the next was stored with an old long text

**Status:** Fixed

**Found by:** the connectors tester, at 6e2f1215.

**How it showed:** With `--rejects`, the table held the amount of the third version beside the text of the first.

**Cause:** Nothing marked a row whose update had been rejected.

**Fix:** The note keeps hashes of up to 64 such keys, each until its row comes whole. A patch of one is a bad record. With more keys, any patch stops the follower. Below level 2 they are kept only in memory.

**Test:** `test_a_placeholder_does_not_rest_on_a_rejected_update`.

**Cost:** Up to 330 bytes of the note.
