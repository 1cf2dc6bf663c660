# A deploy under another name lifts the check of a table's order

**Status:** Fixed.

**Found by:** a reviewer of earlier fixes.

**How it showed:** After a table was made again in another order, a service's module was deployed under a second name. The first service
then answered by the new order.

**Cause:** `former_orders` is kept by module, and a deploy erases the whole entry.

**Fix:** The orders are kept for each version. A deploy makes a version that has none, and erases nothing. A rollback inherits those of the
version that it returns to.

**Test:** `test_a_table_made_again_in_another_order_changes_no_answer`, with a twin and with a rollback.

**Cost:** The field of level 2 has another key.
