# A stale repeat lets a placeholder stand for an old text

**Status:** Fixed

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** Version 2 changed a text and was rejected. Version 1 came again, and then version 3 with a placeholder, which was stored with the first text.

**Cause:** Any whole row cleared the reject's mark, also one that the partition dropped as stale.

**Fix:** The follower first compares it with the stored row's version. With a token that may not read, it still cannot tell.

**Test:** `test_a_stale_row_does_not_end_the_rejects`.

**Cost:** One flush and one read for each whole row of a marked key.
