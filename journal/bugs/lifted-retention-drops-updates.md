# After a retention is lifted, the update of an expired row is dropped

**Status:** Fixed

**Found by:** the connectors' tester.

**How it showed:** An update that left a long text alone found no row. The follower said so, counted a reject and went on.

**Cause:** `can_patch` went by the present retention.

**Fix:** The proof remembers that the table has had one. The table itself does not, and to read the source for every such update would slow
all followers. The proof also has the last version of the table that a follower saw. Any version between that and the present one counts
as having had a retention. Without a proof, as at level 1, so does any before the present one.

**Test:** `test_a_row_comes_back_after_its_retention_is_lifted` in `tests/follow/test_postgres_long_texts.py`.

**Cost:** Such updates cost a query until the next `--copy-again`. They also do after two unseen changes that only added columns, or after one
from before the proof. The proof has new fields.
