# A table that is made again with another `order_by` changes a `key` function's answer

**Status:** Fixed

**Found by:** the promises tester, at e132d73b.

**How it showed:** A route for the latest balance gave 7 for 500.

**Cause:** `bind_input` checks only columns, and `note_former_key` remembers only the partition column.

**Fix:** A drop notes, for each listed module, the columns that ordered one key's rows: `order_by` and then the primary key. A call with a grouped input fails with `bad_plan` unless the new order begins with the old. A deploy accepts the present order, and a rollback does not.

**Test:** `test_a_table_made_again_in_another_order_changes_no_answer` in `tests/operations/test_catalog_checks.py`.

**Cost:** A field of level 2, so earlier drops are not noted. A `key` function that needs no order must be deployed again too.
