# An idle, ended or newly copied source forgets its options

**Status:** Fixed

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** A command left out `--timezone` or `--decimal-mark`, as the manual allows. After `--end` it stored 3 rows as 5, with `--copy-again` it moved every date, and on a topic that had been empty it read 1.234 with a point.

**Cause:** `choose_reading` ignored the kept options wherever a change of them is allowed, and `--end` erased them.

**Fix:** They always fill in for those that are left out. `--end` keeps them in the record `ended:NAME`, which the next follower of that name takes over.

**Test:** `test_a_topic_keeps_its_options_while_idle_or_ended` and `test_a_new_copy_keeps_the_zone`.

**Cost:** An ended topic that had such options stays in `source list`, and counts as another source at a truncation.
