# While the cluster took a second for each batch, a follower sent one row at a time

**Status:** Fixed.

**Found by:** the reproduction of the half-copied table, whose relay holds each request for 3 s.

**How it showed:** A copy of 50,000 rows stored one row every 3 s, and its table stayed closed.

**Cause:** A batch was due a second after the last one began. After a slower answer, the first change that was read was therefore due, and the follower waited for that one too. A copy fell into this at once since it waits for the emptying of its table.

**Fix:** While the source has more, the second counts from the end of that wait.

**Test:** `test_slow_answers_do_not_make_a_copy_send_its_rows_one_by_one` in `tests/follow/test_half_copies.py`.

**Cost:** None.
