# The `--timezone` that a follower asked for moved date keys, so updates doubled rows

**Status:** Fixed.

**Found by:** the connectors tester.

**How it showed:** After a `timestamp` column was added and its zone given, an update added a second row and a delete missed.

**Cause:** A feed's record kept no options for reading.

**Fix:** It keeps them, in the field that files use, so at any level. A zone that is added later moves no date, and another change that could move a key or a version is refused.

**Test:** `test_a_later_zone_moves_no_key` in `tests/follow/test_followed_values.py`.

**Cost:** Up to three more requests at each start. The options that 0.7.0 used are unknown, so those of the first start after the upgrade are taken for them. The exception is a zone, if the token may read and a sample of the stored keys lies at midnight in UTC. The same holds after `--end`, which `test_stored_date_keys_outlast_their_record` covers. It was also run once with the follower of 0.7.0.
