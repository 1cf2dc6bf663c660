# A Top, Tally or List that the service filled was not ranked, cut or sorted

**Status:** Fixed

**Found by:** the `sdk` tester, at b4b186c

**How it showed:** `best.keys()[0]` was the first key inserted.

**Cause:** Only the runtime made the order.

**Fix:** Iteration, `keys()`, `size()` and `find()` go by the order and by `keep`, without moving a value.

**Test:** `OwnTallies.*` in `sdk/test/containers_test.cc`.

**Cost:** Services must be built again. Listing such a tally sorts it.
