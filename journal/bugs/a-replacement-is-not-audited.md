# Replacing a table leaves no line in the audit log

**Status:** Fixed.

**Found by:** the tester of services.

**How it showed:** No log named who had replaced a table's rows or its schema.

**Cause:** The log went by the right that an endpoint needs, and these need only `write`.

**Fix:** Beginning, swapping and abandoning a stage, setting and ending a mirror, and reopening a table are logged.

**Test:** `test_only_an_admin_swaps_in_a_new_schema_and_the_log_says_who` in `tests/columns/test_new_schemas.py`.
