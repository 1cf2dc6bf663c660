# References into a tally or a Map, and views of their keys, dangled

**Status:** Fixed

**Found by:** the `usage` tester, at b4b186c

**How it showed:** Two references into one tally lost money, and a view of a key printed freed memory. A Map that was moved from and cleared trapped.

**Cause:** Values lay in a `std::vector`, and an iterator returned a copy of the key.

**Fix:** Values, and entries once they are listed, lie in blocks that never move. Iterators are standard forward iterators. A tally that has handed out a reference keeps no sums in front of its map.

**Test:** `sdk/test/containers_test.cc`.

**Cost:** Services must be built again. An access takes one more load, and listing a tally keeps 16 bytes or more a key; see [the measurements](../sdk-checks.md).
