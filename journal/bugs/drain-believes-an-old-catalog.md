# `drain` called nodes removed that still held rows

**Status:** Fixed.

**Found by:** the operations tester, at b4b186c.

**How it showed:** Ids that had been removed once and had returned were drained again. The command moved on to a node that had
been cut off since the first removal, and said that they could be stopped.

**Cause:** It believed `removed` from any node's copy of the catalog.

**Fix:** The answer to a drain names the catalog's version, and the command passes over older views.

**What failed:** Only passing them over left the command with the node that was cut off, for good. It now moves on to the next.

**Test:** `test_drain_does_not_believe_a_removal_from_before_it`.

**Cost:** A new header, `Tallyhost-Catalog-Version`.
