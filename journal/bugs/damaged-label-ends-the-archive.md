# A damaged label stops an archive for good

**Status:** Fixed in part

**Found by:** the upgrade tester.

**How it showed:** After one wrong bit, no command and no restore could use the archive.

**Cause:** Every step gave up on a label that it could not read.

**Fix:** A running writer that finds its own head writes the label again. A new writer cannot, since nothing else names the archive's cluster, and a restore still needs the label.

**Test:** `test_a_running_writer_mends_its_label` in `tests/archive/test_lost_objects.py`. What is left is in `tests/archive/test_open_archive_bugs.py`.

**Cost:** None.
