# A stale message brought back a row that a tombstone had deleted

**Status:** Fixed. A table has [one order](../one-order-for-a-topic.md), so beside versions a tombstone of a stored row stops the follower. `test_an_unread_repeat_of_the_stored_version_revives_no_row` passes. The rest of this page is as of 305858cc.

**Found by:** a tester of the followers' fixes.

**How it showed:** A snapshot or a client had stored version 5. A follower that had not caught up read a tombstone, and a stale version 4
brought the row back. That needed a new source, or any restart at level 1.

**Cause:** The [fix for a topic that is read anew](topic-read-anew-loses-reborn-rows.md) took every stored row for that of a later message,
and so dropped its version.

**Fix:** At the first such tombstone, the follower reads ahead to the topic's end. The stored version is dropped only if a later message of
the key has that version or a higher one.

**Test:** `test_a_tombstone_keeps_the_version_of_a_row_from_elsewhere`.

**Cost:** Such a follower reads its backlog twice, and remembers up to a million deleted keys, in an estimated 90 MB. It looks up the stored
row for each tombstone that a later message follows. A tester's new reading of 13,000 messages took 13 s, against 0.5 s for the first.

**Limits:** An unread message with just the stored version brings the row back, since the topic and table are then the same as when that
message gave the row. Without the right to read, any later message counts. Beyond a million deleted keys, one is assumed.

`test_an_unread_repeat_of_the_stored_version_revives_no_row` is expected to fail.

**Why that stays:** Say a row was deleted and made again at version 5, its older messages have expired, and a snapshot has stored it. A new source then finds a stored 5, a tombstone and a 5, and
no earlier reading, exactly as in that test. A rule that passes the test loses this row, whose topic is in perfect order. The test needs a message that its own tombstone has overtaken, or whose original has expired.
A stop would refuse that plain use, and its user could not tell the two apart either.
