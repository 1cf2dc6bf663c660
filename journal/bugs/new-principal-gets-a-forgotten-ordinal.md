# After a rescue, a new principal's keyed rows count as duplicates of a forgotten one's

**Status:** Open.

**Found by:** the tester of the fixes to rescues and restores, at a4a0f8e. 0.5.0 has it too.

**How it showed:** Two principals sent the same body under the same key to a table without a key, one before a rescue that forgot it and one after. The second got `inserted: 0`.

**Cause:** A keyed write's digest rests on its principal's ordinal, and ordinals are not skipped, so that principals which are made again in their order get their digests back.

**Fix:** None was tried. Skipping ordinals would double the rows of a forgotten principal that sends its writes again.

**Test:** `test_a_new_principals_keyed_rows_are_its_own` in `tests/test_changes_that_a_rescue_forgets.py` is expected to fail.

**Cost:** None.
