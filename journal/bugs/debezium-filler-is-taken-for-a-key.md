# A Debezium delete missed its row, since a filler was taken for a part of its key

**Status:** Fixed

**Found by:** the contracts tester, at 3032c238.

**How it showed:** A delete erased the absent row of account 0, and the payment of account 7 stayed.

**Cause:** The message's key was compared with the primary key only if the event had no old row.

**Fix:** Without the user's word for the identity, such an event stops the follower, even with `--rejects`, which would otherwise take every update of a follower that was upgraded without the option.

**Test:** `test_a_filler_is_no_part_of_a_key`.

**Cost:** An upgrade step. The tests whose events have the full identity now give the option.
