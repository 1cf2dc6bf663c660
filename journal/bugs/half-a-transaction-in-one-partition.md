# Reads of one partition key showed half of a transaction of PostgreSQL

**Status:** Fixed in 0.9.0: each partition gets its share of a batch in one entry, and answers `503` within a transaction that outgrows a batch. See `test_rows_that_trade_partitions_leave_with_their_transaction`, `test_unchanged_long_texts_split_no_transaction` and `test_no_read_sees_half_of_a_transaction_that_outgrows_a_batch` in `tests/follow/test_whole_transactions.py`.

**Found by:** the connectors' tester.

**How it showed:** At 30 transactions a second, 16% of the reads of an account had a transfer's debit without its credit. When a row got
another id in the same account, 9% lacked the row.

**Cause:** A batch went out whenever it was due, also within a transaction. And every row with a new key left its old one in a round of its
own, also if it stayed in its partition.

**Fix:** A batch ends at a commit, for which it may grow by half. A follower that stops within a transaction leaves out its unsent changes.
Only a row that ends the batch in another partition leaves early.

**Test:** `tests/follow/test_whole_transactions.py`, and `Moves.*` in `ingest/sources/moves_test.cc`.

**Cost:** The rounds described below limit transactions that each move a row to about 500 to 1,000 a second. The tester of the followers'
fixes measured a backlog of 10,000 at 20.3 s, against 0.45 s at 192fa76c, and after 10 s at 3,000 a second a lag of 19.6 s, against none
(3 nodes, 6 partitions, loopback, four shared cores).

A transaction of over 2 MiB or 25,000 changes may still come in parts, as a log entry has a bound. So does one
that truncates the table or makes the follower read stored rows, which needs all earlier changes stored.

A row that moved to another partition still left its old one before the transaction's other changes arrived there. From level 2 on, the node
orders the partitions instead: the old one gets its whole part of the transaction a round before the new one (`plan_rounds`, and
`test_a_row_leaves_with_the_rest_of_its_transaction`). Each such transaction can cost a round, so a batch ends after 31 of them.

**What is left:** If one transaction moves a row from A to B and another from B to A, whichever partition applies its whole part first
has a row that the other still has. Without a commit across partitions, one promise must give way, and those rows still leave early.
`test_rows_that_trade_partitions_leave_with_their_transaction` is expected to fail.

Each unchanged long text counts as 4 KiB, so about 1,500 updates of such rows fill a batch. The log does not give their lengths, and each
partition writes them anew, so the count is what bounds a node's memory. Texts of 2 KB, below which PostgreSQL seldom leaves one out, would
already make those rows 3 MB. To count the true lengths would thus at most double the bound.
`test_unchanged_long_texts_split_no_transaction` is expected to fail.
