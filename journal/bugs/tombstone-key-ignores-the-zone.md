# A tombstone deletes another row than its own

**Status:** Fixed

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** With Connect's `Timestamp` in the key and `--timezone=Europe/Berlin`, the tombstone of 10:00 erased the row of 11:00.

**Cause:** That type counted as a wall clock's time only in the schema of an envelope, which a key's schema never is.

**Fix:** Once the topic has had an envelope, a key's schema counts as that of one.

**Test:** `test_a_tombstone_reads_its_time_as_the_envelope_did`.

**Cost:** None.
