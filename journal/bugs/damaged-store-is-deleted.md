# A damaged result store that could not be set aside was deleted

**Status:** Fixed.

**Found by:** the storage fix tester.

**How it showed:** By reading: if the move failed, the node deleted the store, and aborted if that failed too.

**Cause:** The store was closed first, and must not be opened again without its newest writes.

**Fix:** It is closed only once it has moved. Until then the calls that meet the damage fail.

**Test:** `test_a_damaged_result_store_that_cannot_be_set_aside_is_not_deleted`.

**Cost:** None.
