# A flattened delete of Debezium was stored as a row

**Status:** Fixed.

**Found by:** the connectors tester.

**How it showed:** Rows with `__deleted: true` stayed for good, with fillers for values.

**Cause:** `JsonEvents` took the mark for an unknown column, and advised ignoring it.

**Fix:** Such a message deletes, under the rules for an envelope's old row. A table with a column for the mark still stores it.

**Test:** `test_a_flattened_delete_deletes` in `tests/follow/test_debezium_events.py`. No real Debezium ran.

**Cost:** None.
