# A table that is made again with another `order_by` changes a `key` function's answer

**Status:** Open

**Found by:** the promises tester, at e132d73b.

**How it showed:** A route for the latest balance gave 7 for 500.

**Cause:** `bind_input` checks only columns, and `note_former_key` remembers only the partition column.

**Fix:** None has been tried.

**Test:** `test_a_table_made_again_in_another_order_changes_no_answer`, expected to fail.
