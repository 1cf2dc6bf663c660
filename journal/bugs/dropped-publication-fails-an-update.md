# A follower's dropped publication fails a user's update

**Status:** Fixed.

**Found by:** a full CI run, in `test_the_table_equals_its_source_or_the_follower_stops[2]`.

**How it showed:** Just after a copy, a write of the source failed with `cache lookup failed for publication`. Two `pgbench` clients, of which one updates and the other creates and drops a publication, show it within seconds.

**Cause:** An update or delete lists its table's publications and then looks each up. `DROP PUBLICATION` takes no lock on the table, so it can commit between the two. The follower dropped the previous publication after each copy, and its own at `--end`.

**Fix:** It takes the table out of the publication, waits for the writes that are then under way, and only then drops it. No writer is locked out.

**Test:** `test_a_dropped_publication_makes_no_update_fail` in `tests/follow/test_postgres_server.py`, which stops an update between the two steps.

**Cost:** While DDL or a vacuum locks the table, or a long write runs in its database, the stream begins up to 10 s later, and the old publication stays until the next start or copy. `--end`, a failed copy and a copy without room for a second slot [at first waited without a limit](end-waits-in-silence.md).

**What failed:** The first guess was a deadlock, but the write failed within 0.3 s of a swap, before PostgreSQL looks for one. To lock writers out for the drop was rejected unbuilt, as all would queue behind a long one.
