# A damaged label stopped the running writer of an encrypted archive

**Status:** Fixed

**Found by:** the reviewer of the archive and access fixes.

**How it showed:** After one wrong bit, `status` blamed the key, and no restore worked.

**Cause:** The [writer mended](damaged-label-ends-the-archive.md) only a label that was called damaged. Damage to its header looks like a wrong key.

**Fix:** It mends that too, if its own head still opens under its key.

**Test:** `test_a_running_writer_mends_an_encrypted_label` in `tests/archive/test_encryption.py`.

**Cost:** None.
