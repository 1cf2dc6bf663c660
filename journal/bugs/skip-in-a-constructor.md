# A LocalTop whose constructor skips does so in every partition

**Status:** Fixed.

**Found by:** the reviewer of the second fixes.

**How it showed:** With `top.skip(2)` in a constructor and `keep(3)` in `rank`, a call gave the wrong keys.

**Cause:** `end_partition` trimmed to the declared winners, which dropped each partition's best two.

**Fix:** A top that skips has no plain order, so its partitions trim nothing.

**Test:** `test_a_constructor_may_declare_the_order` in `tests/sdk/test_declared_orders.py`.

**Cost:** Such a top's partitions hand over all their keys. A service must be built again.
