# An update that was sent again after a restore failed if one of its rows had expired

**Status:** Fixed in part.

**Found by:** the tables tester, at c1e4fcb, as a lead. It was confirmed while [its sibling](resent-writes-meet-a-later-state.md) was tested.

**How it showed:** Two rows were updated during a backup, and one expired later. In the restored cluster the update got `409 row_missing`, and the other row kept its old values.

**Cause:** The new cluster expired rows by today's time, before the writes that needed them had been sent again.

**Fix:** If a restored table has a retention, the cluster's time goes on from the backup's, as after a stop of the whole cluster. The operator
runs `accept-time` after sending the writes again, and `status` asks for that once the time lags by an hour.

**What is left:** That time still advances. An update gets the `409` if it comes later after the restore than its row expired after the backup. No
node knows when the resending has ended, and to stop expiry until a command would keep rows for ever where that is forgotten.

**Test:** `test_an_update_can_be_sent_again_though_one_of_its_rows_has_expired_since_the_backup`. Its sibling `..._since_the_restore` is expected to fail.

**Cost:** Until `accept-time`, a restored cluster keeps rows longer by the backup's age.
