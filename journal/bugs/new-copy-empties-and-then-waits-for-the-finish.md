# `--copy-again` empties the table and then asks for `upgrade finish`

**Status:** Fixed. A copy fills a stage and empties nothing, and no follower works before the finish. `test_a_new_copy_that_waits_for_the_finish_leaves_the_rows` passes. The rest of this page is as of 305858cc.

**Found by:** the tester of the connections' fixes.

**How it showed:** The command stopped and left the table empty. It takes level 1 and a key that 0.7.0 reads otherwise, such as a large float.

**Cause:** Keys are judged only as they are copied, after the clear.

**What failed:** A `scan_keys` before the clear. It never calls `PgRows::check_options`, so it passed over the key. A scan that does was not tried.

**Test:** `test_a_new_copy_that_waits_for_the_finish_leaves_the_rows`, which is expected to fail.
