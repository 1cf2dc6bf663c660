# A node that starts under another id deletes its replicas

**Status:** Fixed

**Found by:** the `consensus` and `usage` testers, at b4b186c.

**How it showed:** Two nodes started on each other's folders deleted every group within seconds.

**Cause:** The folder did not record its node. No configuration listed its disk under the wrong id, so peers said that it had been removed.

**Fix:** An empty file, `node-ID.id`, is checked before anything is touched. A folder without one is judged by the configurations in its log, and then marked. A refused node exits with 2, which the unit does not restart. The file has no content, so it cannot be damaged.

**Test:** `tests/disks/test_data_folder.py`.

**Cost:** One more file. An unmarked folder has its log opened, but not its groups, before it is refused.
