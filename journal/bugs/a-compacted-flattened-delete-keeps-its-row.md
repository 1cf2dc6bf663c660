# A compacted `__deleted` leaves the deleted row in place of its successor

**Status:** Fixed

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** A row of version 5 was deleted and inserted with version 1, and the topic was compacted. The table kept version 5.

**Cause:** Only envelopes were expected to follow a dropped delete without a version.

**Fix:** So is a row that has the field `__deleted`.

**Test:** `test_a_flattened_row_is_born_again_after_a_compacted_delete`.

**Cost:** Such rows share [the limit of envelopes](a-repeat-after-a-gap-lowers-a-version.md).
