# A good update of Debezium was rejected if the row's old key was bad

**Status:** Fixed.

**Found by:** the connectors tester.

**How it showed:** After an account went from 7 to null to 8, the row stayed absent.

**Cause:** `read_before` failed on the old key.

**Fix:** If the old row names each column of the key and that cannot be read, the update is an insert.

**Test:** `test_an_update_that_mends_a_key_stores_its_row` in `tests/follow/test_debezium_events.py`.

**Cost:** None.
