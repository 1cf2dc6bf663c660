# After a retention is lifted, the update of an expired row is dropped

**Status:** Open for a retention that no follower has seen, or only one that has ended at level 1. Fixed otherwise.

**Found by:** the connectors' tester.

**How it showed:** An update that left a long text alone found no row. The follower said so, counted a reject and went on.

**Cause:** `can_patch` went by the present retention.

**Fix:** The proof remembers that the table has had one. The table itself does not, and to read the source for every such update would slow
all followers. After the first lost update, later ones do read it.

**Test:** `test_a_row_comes_back_after_its_retention_is_lifted` in `tests/follow/test_postgres_long_texts.py`. Its unseen case is expected
to fail.

**Cost:** Such updates cost a query until the next `--copy-again`. The proof has a new field.
