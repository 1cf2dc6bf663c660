# With `partition`, a top ignored the order that a constructor had declared

**Status:** Fixed.

**Found by:** the reviewer of the core's fixes.

**How it showed:** `lowest_first().keep(3)` in the constructor of a top or of `Partial` gave the three highest keys. With `having`, it gave none.

**Cause:** [Only `rank` could say](keep-in-partition-ignores-the-order.md) that hosts must not cut a top by its first measure.

**Fix:** A top is cut before the reducer only if its own declaration is plain too. The service must be built again.

**Test:** `test_a_constructor_may_declare_the_order`, which failed before the fix.

**Cost:** Every key of such a top goes to the reducer, unless the stage has a `rank`.
