# `--copy-again` empties the table and then asks for `upgrade finish`

**Status:** Fixed

**Found by:** the tester of the connections' fixes.

**How it showed:** By reading. It takes level 1 and a key that 0.7.0 reads otherwise, such as a large float.

**Cause:** Keys were judged only as they were copied, after the clear.

**Fix:** At level 1, the keys of the snapshot are read before the clear. The old rows stay, but are not followed until the new copy is made.

**Test:** `test_a_new_copy_that_waits_for_the_finish_leaves_the_rows`.

**Cost:** At level 1, `--copy-again` scans the source twice.
