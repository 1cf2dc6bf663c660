# Reads of one partition key showed half of a transaction of PostgreSQL

**Status:** Fixed in part: for most transactions that fit a batch.

**Found by:** the connectors' tester.

**How it showed:** At 30 transactions a second, 16% of the reads of an account had a transfer's debit without its credit. When a row got
another id in the same account, 9% lacked the row.

**Cause:** A batch went out whenever it was due, also within a transaction. And every row with a new key left its old one in a round of its
own, also if it stayed in its partition.

**Fix:** A batch ends at a commit, for which it may grow by half. A follower that stops within a transaction leaves out its unsent changes.
Only a row that ends the batch in another partition leaves early.

**Test:** `tests/follow/test_whole_transactions.py`, and `Moves.*` in `ingest/sources/moves_test.cc`.

**Cost:** None was measured. A transaction of over 2 MiB or 25,000 changes may still come in parts, as a log entry has a bound. So does one
that truncates the table or makes the follower read stored rows, which needs all earlier changes stored.

**What is left:** A tester of the fix found two cases, and no fix has been tried. A row that moves to another partition leaves its old one before
the transaction's other changes arrive there. And each unchanged long text counts as 4 KiB, so about 1,500 updates of such rows fill a batch.
`test_a_row_leaves_with_the_rest_of_its_transaction` and `test_unchanged_long_texts_split_no_transaction` are expected to fail.
