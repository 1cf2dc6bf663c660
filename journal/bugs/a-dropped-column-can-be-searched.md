# Whoever may read a table can search its dropped columns

**Status:** Fixed.

**Found by:** the tester of services.

**How it showed:** A page's condition could name the place of a dropped column, and twenty requests gave a value exactly.

**Cause:** The condition was checked against the number of columns, and not against their holes.

**Fix:** It is refused.

**Test:** `ADroppedColumnCannotBeSearched` in `src/ingest/read/row_page_test.cc`.
