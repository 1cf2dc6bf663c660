# After a crash, the Kafka follower rejected good updates of a row that had come whole

**Status:** Fixed

**Found by:** the connectors tester, before the release of 0.8.0.

**How it showed:** A message was rejected, its row came whole, and the follower was killed within a second of storing that. It then rejected each update of the key that had a placeholder. The table stayed at version 3 for the topic's 5.

**Cause:** Since [stale rows keep the mark](a-stale-row-ends-the-rejects.md), a whole row is compared with the stored one. The mark's end was saved only after the row, so the message was read again and compared with itself.

**Fix:** The end is saved before the row is sent, with the position just before its message. A restart finds either the mark and the old row, or no mark and that message next.

**Test:** `test_a_whole_row_ends_the_rejects_through_a_crash`, with one partition and with three.

**Cost:** One more save for each mark that ends, in a table with `version_by`.
