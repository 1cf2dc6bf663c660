# Finishing the killed first load of a keyed file brought erased rows back

**Status:** Fixed in 0.9.0. A load that level 1 left unfinished is refused until it is adopted or resent. See `test_a_keyed_load_that_level_1_left_unfinished_brings_no_row_back_unasked`. The rest of this page describes 305858cc.

**Found by:** the operator's tester.

**How it showed:** A row that was deleted and purged after the kill returned with the same command.

**Cause:** Only the load of a grown file named the places of its pieces. After any other, neither the record nor the partitions knew which rows were stored.

**Fix:** Every load under `reject` or `skip` has a random generation and names its places. It resumes at any position, zero too, if the file still begins with all
that the last load meant to send.
A rescue voids the partitions' ranges. The next load then looks for all rows that the cut one meant to send, and stops if any is missing, since a row that was never sent cannot be told from a deleted one. Files without keys had the same hole at position zero.

**Test:** `test_finishing_a_first_load_brings_no_erased_row_back`. `test_a_value_that_has_changed_since_a_cut_load_is_a_conflict` guards the other side. For rescues, `test_finishing_a_load_after_a_rescue_brings_no_erased_row_back` and `test_finishing_a_load_without_keys_brings_no_erased_row_back`.

**Cost:** One more small request for each piece, as for rows without keys. A load that has failed midway now counts as unfinished, for a restore into another
number of partitions too. One that a rescue has cut needs `--resend`, which says that it brings deleted rows back.

**What is left:** A cut load that an earlier release left is still sent again as a whole. That release noted nowhere which rows it had stored.
