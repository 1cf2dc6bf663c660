# A topic that is read anew erases a row that was made again and then updated by a client

**Status:** Fixed, and so are the limits below. A table has [one order](../one-order-for-a-topic.md), so a delete has its own version in every reading. See `test_a_new_reading_keeps_a_reborn_row_that_a_client_updated`. The rest of this page is as of 305858cc.

**Found by:** a tester of the followers' fixes.

**How it showed:** The topic had version 1, a tombstone and version 2, and a client stored 3. After `--end` and a new reading, the row was gone.

**Cause:** The old tombstone keeps version 3, so 2 is stale. The topic and table look as they do when [a stale message follows a true delete](tombstone-forgets-the-stored-version.md).

**Fix:** The difference lies in what the table has read. A new source takes from the topic's other records and marks the offsets up to which they had read it.
A tombstone from before then spares a row that is newer than all later messages, if one of those makes the row again with a version that the key has not had.

**Test:** `test_a_new_reading_keeps_a_reborn_row_that_a_client_updated`, `test_a_reading_that_is_given_up_passes_on_what_was_read_before`.
`test_a_tombstone_that_no_reading_has_had_erases_a_clients_row` guards the other side.

**Cost:** Two entries in the options of a record, and a listing of the table's sources at a first start.

**Limits:** A reading that never caught up, or whose record or mark was forgotten, does not count. A tombstone that is its key's last message deletes again, also a row that a client has made since.
If a rescue has lost a delete, all earlier messages of its key have expired, and a stale one follows it, the row stays.

**What failed:** The rule that always dropped the stored version brought deleted rows back. To go by the messages' times [lost deletes](unread-tombstone-counts-as-read.md).
To pass over every tombstone that was read would keep the rows whose deletes a rescue has lost.
