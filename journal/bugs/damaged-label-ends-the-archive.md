# A damaged label stops an archive for good

**Status:** Fixed

**Found by:** the upgrade tester.

**How it showed:** After one wrong bit, no command and no restore could use the archive.

**Cause:** Every step gave up on a label that it could not read.

**Fix:** `spare-label` is a copy of the label. Writers and restores take that for a damaged label, and a writer puts it back. A missing label is never replaced, as the folder may be an empty mount point.

**Test:** `test_a_running_writer_mends_its_label` and `test_a_damaged_label_stops_no_restore_and_no_new_writer` in `tests/archive/test_lost_objects.py`.

**Cost:** One more object.
