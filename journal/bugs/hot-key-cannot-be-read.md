# A key with millions of rows could not be read, even with `limit=1`

**Status:** Fixed.

**Found by:** the core tester.

**How it showed:** `GET …/rows?key=7&limit=1` got `503 no_leader` from a sound cluster for good, or `422 budget` above 16 million rows.

**Cause:** The read listed and sorted all of the key's rows before the limit applied. The leader's `no_memory` was retried until the
deadline, and then reported as `no_leader`.

**Fix:** The read streams the rows, and keeps only those that fit in the reply. A leader's `no_memory` goes to the client.

**Test:** `test_a_key_with_more_rows_than_a_call_may_group_is_read_in_order`.
