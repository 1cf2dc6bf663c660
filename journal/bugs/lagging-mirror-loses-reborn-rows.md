# A topic that lags behind the table erases rows that were made again

**Status:** Fixed. A table has [one order](../one-order-for-a-topic.md): offsets decide in a mirror, and beside versions a tombstone of a stored row stops the follower. `test_a_mirror_that_lags_keeps_rows_that_were_made_again` and `test_an_unread_repeat_of_the_stored_version_revives_no_row` pass. The rest of this page is as of 305858cc.

**Found by:** reading the fix of [a topic that is read anew](topic-read-anew-loses-reborn-rows.md).

**How it showed:** A table has version 2 of a row. A new source catches up with a topic, which only then gets version 1, a tombstone and
version 2. The row is lost. At level 1, so is one whose tombstone has no earlier message, if the follower restarts within its first reading.

**Cause:** Tombstones are dated by the topic only until the source has caught up.

**Test:** `test_a_mirror_that_lags_keeps_rows_that_were_made_again`, which is expected to fail.

**What failed:** To date tombstones by the topic for ever was built. This test then passes, but a deleted row comes back when a client repeats its write, which
`test_a_delete_outlasts_the_repeat_of_a_client_that_is_ahead_of_the_topic` shows.

No rule can serve both. `test_a_tombstone_keeps_the_version_of_a_row_from_elsewhere` has a stored 5, then 3, a tombstone, 4, and later 5, and the row must stay deleted.
A mirror that lags sends just the same, and the row must come back. Nor can the follower stop at such a tombstone, as it would at every delete of a row that a snapshot or a client wrote last.
Only a delete that carries its version decides it.
