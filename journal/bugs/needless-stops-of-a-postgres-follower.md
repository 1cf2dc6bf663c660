# A follower of PostgreSQL stops where it cannot tell that nothing is missing

**Status:** Fixed in 0.9.0 by [copying anew on doubt](../postgres-copies.md), which needs no operator. See `test_a_change_that_only_looks_harmful_stops_nothing` in `tests/follow/test_postgres_backlogs.py`.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** It asks for `--copy-again` after an empty partition is attached and gets a row before the next look; after `VACUUM (FULL,
ANALYZE)` with an empty partition; after `TRUNCATE` of a partitioned table under a savepoint; and after a rewrite for another column, if the
table is partitioned or a followed column got a default too. A role that may read only some columns is denied after `VACUUM FULL` of a
partition, until it gets `SELECT` on the table.

**Cause:** In the catalog each looks like a change that the log lacks: rows from before the attachment, a truncation of partitions, or new
values. The log does not name a subtransaction. Telling a vacuum from a truncation reads `xmin` and `tableoid`.

**Fix:** [The census](../postgres-proofs.md) shows that no row came or went, and an unchanged table of long values that nothing was
rewritten. A rewrite for another column leaves the same catalog and rows as one that changes a followed value or ends an unlogged spell.
Only a comparison of all rows could tell them apart. To take the source's present row, as for a doubtful name, does not help: the log
names no row that a rewrite or an attachment has changed.

**Test:** `test_a_harmless_change_between_two_looks_stops_nothing` and `test_a_role_with_some_columns_outlasts_a_vacuum` in
`tests/follow/test_postgres_backlogs.py`. `test_a_change_that_only_looks_harmful_stops_nothing` in `tests/follow/test_open_postgres_bugs.py`
is expected to fail.
