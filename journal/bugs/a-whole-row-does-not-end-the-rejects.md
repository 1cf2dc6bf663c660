# Updates with a placeholder stay bad though the row has come whole

**Status:** Fixed

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** The messages' key lacked a part of the primary key. After one reject, no such update of that key was applied again.

**Cause:** Rejects were marked by the message's key, which other rows might share, so no row cleared the mark.

**Fix:** They are marked by the row's primary key, if that can be read.

**Test:** `test_a_whole_row_ends_the_rejects_of_its_own_primary_key`.

**Cost:** None.
