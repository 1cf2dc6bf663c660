# A node that missed a table's change lost a write, or stored it in another column

**Status:** Fixed.

**Found by:** the core tester, at b4b186c.

**How it showed:** After a drop and a create, a keyed write through a node that had been paused got the old table's counts and stored
nothing. After the column `_fee` was added, such a node stored `_fee` in `fee`.

**Cause:** The node doubted its catalog only after an error, and the partitions made none: they recalled an id before they looked for its
table, and took rows of any earlier schema.

**Fix:** A partition looks for the table first. A share says how many columns its node knew, and is refused with `503 newer_schema` if a
later column has the loose name of one of those. Refusing every older schema was rejected: reading a running write again would give a table
without a key two digests for one file.

**Test:** `tests/operations/test_old_catalog.py`, the last two tests.

**Cost:** An entry has one byte more.
