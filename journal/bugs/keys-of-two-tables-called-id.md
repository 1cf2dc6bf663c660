# `.keys()` selected from two unrelated tables that were both keyed `id`

**Status:** Fixed

**Found by:** reading the code, at c1e4fcb

**How it showed:** The keys of some users also left out every shop with another id, with status 200.

**Cause:** Two partition columns of one name and type were taken to hold the same keys.

**Fix:** That no longer holds for the name `id`, so the plan must name both columns. Any other shared name, such as `account_id`, says what it numbers, and the list still applies to every input, as the manual says.

**Test:** `test_keys_of_two_tables_that_are_keyed_id_must_be_named` in `tests/sdk/test_unseen_slips.py`.

**Cost:** It takes a rebuild, after which a right service over two such tables must name both columns.
