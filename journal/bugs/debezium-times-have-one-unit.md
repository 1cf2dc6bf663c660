# A far date in milliseconds was stored as a day in 1978

**Status:** Fixed

**Found by:** the contracts tester, at 3032c238.

**How it showed:** With the advised `--epoch=us`, a `timestamp(3)` of 9999-12-31 became 1978-01-11.

**Cause:** The message's schema, which has each column's unit, was dropped.

**Fix:** `ConnectSchema` takes the unit from there. For messages without a schema, the manual asks for times as text; `--epoch` remains the user's word for all columns.

**Test:** `test_each_count_has_the_unit_of_its_schema`.

**Cost:** The schema is scanned again for each message, which was not timed.
