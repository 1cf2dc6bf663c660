# The steps of a restore erase the old rows that were written after a longer retention

**Status:** Fixed in part. Only the manual has changed.

**Found by:** the operator tester, at d0bcc98.

**How it showed:** After a backup, a table's retention is lengthened and older history is loaded, which is the usual reason to lengthen it. Step 5 of the restore (and the README) says to send that change *last*. The history is then sent again and gets `200` with all rows `inserted`, and the next round of expiry (10 minutes by default) erases it, before the change is sent. No fault is needed, and nothing says that rows have gone. Sending it once more under its key only replays. In the first order, the rows stay.
It breaks D1 and what the steps are for: that the new cluster gets what the old one had acknowledged.
Step 7 has a smaller gap of the same kind. It erases later rows of those times and says "send those again", but step 5 has used their keys, so they replay with `"inserted": 1` and stay lost. They need new keys.

**Cause:** The manual was wrong. To work around [another bug](resent-insert-is-lost-after-a-longer-retention.md) it had the operator leave the first order of the requests. While the change is put off, rows expire by the backup's time and the earlier retention.

**Fix:** Step 5 puts the change off only until the first write of a row that the earlier retention would drop. Step 7 asks for new keys. The nodes are unchanged, so an operator who puts the change off for longer still loses such rows. To expire nothing until `accept-time` would spare that, but a shorter retention could then neither free a full disk nor erase rows for up to seven days.

**Test:** `tests/test_backfills_after_a_restore.py` follows both steps. It tests the manual, and so passes on the earlier code too.

**Cost:** A key that was used anew after such a write can still meet its expired row.
