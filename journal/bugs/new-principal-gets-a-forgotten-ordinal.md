# After a rescue, a new principal's keyed rows count as duplicates of a forgotten one's

**Status:** Fixed

**Found by:** the tester of the fixes to rescues and restores, at a4a0f8e. 0.5.0 has it too.

**How it showed:** Two principals sent the same body under the same key to a table without a key, one before a rescue that forgot it and one after. The second got `inserted: 0`.

**Cause:** A keyed write's digest rests on its principal's ordinal, and ordinals are not skipped, so that principals which are made again in their order get their digests back.

**Until 0.6.0:** It had no fix. Skipping ordinals would double the rows of a forgotten principal that sends its writes again.

**Fix:** A new principal's ordinal is [a hash of its name](../what-a-rescue-forgets.md).

**Test:** `test_a_new_principals_keyed_rows_are_its_own`, and `test_the_keyed_rows_of_a_principal_that_is_made_again_are_not_doubled` for the other side.

**Cost:** None.
