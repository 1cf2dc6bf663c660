# A restore of PostgreSQL between two tries of a copy leaves rows that it has lost

**Status:** Fixed. Like the other proofs, it outlasts the process only from level 2 on.

**Found by:** a reading of the code.

**How it showed:** A first copy was cut short twice, and the server was restored to a time between the two tries. The third try ended as
current, with rows that only the second had seen.

**Cause:** The log removes the rows of earlier tries, but no witness showed that it was still the log which the second try had seen.

**Fix:** From a later try until the log has been read up to its moment, the server must keep its time of start. A lasting second slot would
tell a restore from a restart, but one that is left behind fills the server's disk.

**Test:** `test_a_restore_to_between_two_tries_of_the_copy_is_refused` in `tests/follow/test_postgres_gaps.py`.

**Cost:** A plain restart of PostgreSQL in that span needs `--copy-again` too. The proof has a new field.
