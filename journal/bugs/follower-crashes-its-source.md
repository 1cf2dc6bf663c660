# After a new column type, a follower crashed its PostgreSQL again and again

**Status:** Fixed in 0.10.0.

**Found by:** the tester of the fixes of followers. Release 0.9.0 has it.

**How it showed:** A partitioned table got a row and then another column type. PostgreSQL 15's sender of the log died of `SIGSEGV`, which ends all sessions, nine times in 12 s.

**Cause:** The count of rows read the old slot over the connection that had just run `COPY`. That process had cached the new columns, and decoded old rows by them.

**Fix:** It reads over a new connection. Publications are dropped over another one too, as that opens their table before the stream starts.

**Test:** `test_a_new_type_after_an_unread_row_does_not_crash_the_server`.

**Cost:** One more connection for replication during that count.
