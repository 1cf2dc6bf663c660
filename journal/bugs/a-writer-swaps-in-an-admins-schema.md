# A token with only `write` can put an admin's new schema into effect

**Status:** Fixed.

**Found by:** the tester of services.

**How it showed:** After an admin's load was killed, a writer swapped its stage in.

**Cause:** Only the beginning of a stage asked for an admin.

**Fix:** So does the swap of a stage with a new schema.

**Test:** `test_only_an_admin_swaps_in_a_new_schema_and_the_log_says_who` in `tests/columns/test_new_schemas.py`.
