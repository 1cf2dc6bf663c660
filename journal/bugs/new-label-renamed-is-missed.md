# A follower misses the renaming of a label that it never saw

**Status:** Fixed in 0.9.0 by [copying anew on doubt](../postgres-copies.md): any change of a label changes the hash of the catalog. See `test_an_older_transaction_swaps_new_labels` in `tests/follow/test_postgres_backlogs.py`.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** A label was added, used and renamed while no follower ran. The table kept the old name.

**Cause:** The fingerprint covers only the labels of the last look.

**Fix:** Each label in the log, also within arrays and ranges, must be a present one. If one look finds several new labels, a name may have
passed between them, so an earlier change that uses one takes the source's present row. No row can be looked up by a doubtful key. There the
follower stops if the label and another were written by later transactions, which misses an exchange by a transaction that began to write
first. The catalog then equals that after two labels are added and one is used, which must not stop it.

**Test:** `test_a_new_label_that_was_renamed_stops_it` in `tests/follow/test_postgres_migrations.py`, and the cases with labels in
`tests/follow/test_postgres_backlogs.py`. There `test_an_older_transaction_swaps_new_labels` is expected to fail for a key.

**Cost:** A query in each look for each column of an enum, and one for each doubtful change, whose row is ahead until the log has caught up.
A backlog of 100,000 such changes took 33 s instead of 1.6 s, on shared cores.

**What failed:** A stop at every key with one of several labels that no look had seen. It caught the exchange, but also asked for a new copy
after a plain migration that adds two labels and uses one.
