# A `--copy-again` that started again erased what others had written

**Status:** Fixed.

**Found by:** the promise tester and the connectors' tester.

**How it showed:** PostgreSQL restarted during the copy. None of 22 rows that a client and a load had stored since its start was left.

**Cause:** Every try emptied the table, and only the first asked for other writers.

**Fix:** Once the table is empty, the note says so, and a later try is like that of a first copy: the first slot's log removes what has gone since.
A try that still has to empty the table asks first.

**Test:** `test_a_copy_that_starts_again_keeps_what_others_wrote`.

**Cost:** Every copy now ends with one round to all partitions.
