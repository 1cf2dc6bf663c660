# The steps of a restore erase the old rows that were written after a longer retention

**Status:** Fixed.

**Found by:** the operator tester, at d0bcc98.

**How it showed:** After a backup, a table's retention is lengthened and older history is loaded, which is the usual reason to lengthen it. Step 5 of the restore (and the README) says to send that change *last*. The history is then sent again and gets `200` with all rows `inserted`, and the next round of expiry (10 minutes by default) erases it, before the change is sent. No fault is needed, and nothing says that rows have gone. Sending it once more under its key only replays. In the first order, the rows stay.
It breaks D1 and what the steps are for: that the new cluster gets what the old one had acknowledged.
Step 7 has a smaller gap of the same kind. It erases later rows of those times and says "send those again", but step 5 has used their keys, so they replay with `"inserted": 1` and stay lost. They need new keys.

**Cause:** To work around [another bug](resent-insert-is-lost-after-a-longer-retention.md), the manual has the operator leave the first order of the requests. While the change was put off, rows expired by the backup's time and the earlier retention.

**Fix:** No row expires between a restore and `accept-time`, so the change can come last. Step 7 asks for new keys.

**What failed:** 0.5.0 changed only the manual, which put the change off until the first row that the earlier retention would drop. A key that was used anew after such a row still met its expired row, so no order was right for that history.

**Test:** `test_a_key_that_was_used_again_after_filled_in_history_outlives_a_restore_with_it` in `tests/test_backfills_after_a_restore.py`. Tests that waited for a round of expiry before `accept-time`, by a row of 2001 that it dropped, now let ten intervals pass.

**Cost:** A shorter retention frees no room and erases no row until `accept-time`, or for seven days. Until the change is sent, filled-in rows are overdue, and so keep out no later row of their key.

**Since:** Tests named here were removed in ea997dd1, when [the archive](../archive.md) replaced sending writes again, and `tests/archive/` and `tests/backups/` test restores.
