# A writer can count a table's rows

**Status:** Fixed, but for mirrors.

**Found by:** the tester of services, from the code.

**How it showed:** `/sweeps` gave a token with only `write` the number of rows in each partition.

**Cause:** The commands ask it whether a table is empty, and it answered with the count.

**Fix:** Without `read`, the answer is one or zero, unless the table is a mirror.

**Test:** `test_a_writer_cannot_count_the_rows`, where the mirror's case is an expected failure.

**What failed:** Weighed, not built. A Delta mirror needs only `write`, and checks its copies by their counts. To answer only "at least so many" gives the count by bisection.
To answer only the principal that made the copy would stop a mirror whose token was given to a new one.
