# A follower said `Following` while its table still refused every read

**Status:** Fixed.

**Found by:** three tests of time zones, which failed in one run of the system tests on a busy machine.

**How it showed:** `follow --copy-again` printed `Following`, and was stopped at once. Its table answered `503` with `table_copying` until a follower ran again.

**Cause:** The line was printed when the stream of changes opened. The copy ends later, once the stream has reached the copy's moment and the source's table has been looked at.

**Fix:** A follower of PostgreSQL prints the line only once the end of its copy is stored.

**Test:** `test_the_table_answers_once_its_follower_says_that_it_follows` in `tests/follow/test_half_copies.py`.

**Cost:** None.
