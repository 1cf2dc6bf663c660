# `status` called a plain archive encrypted

**Status:** Fixed

**Found by:** the archive tester.

**How it showed:** Its keeper had been restarted with a key. `archive start` then advised abandoning the archive.

**Cause:** The report gave the keeper's setting.

**Fix:** `encrypted` is null until the keeper has read the head with its key, or without one. A wrong key gets no advice on a lost place.

**Test:** `test_a_key_does_not_make_a_plain_archive_encrypted`.

**Cost:** It is also unknown until the first base is whole.
