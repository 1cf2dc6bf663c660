# SQL as a relational tree

SQL answered 11 of a risk team's 25 questions, which a model had typed before it read the manual. It had one table, no plain rows, no subqueries and no windows, and tools wrap every query in a subquery.
The engine could do the work: the SDK answered 24. What was added had to stay exact, move only bounded partials, keep the reuse and the proved tops of the statements that worked, and run beside hosts of 0.8.0.

| Option | Verdict |
|---|---|
| Embed DuckDB above the stages | In an earlier trial it passed its memory limit fourfold, and took 1.6 s to heed an interrupt |
| A new kind of stage for rows, and one for each kind of join | Old hosts could run none of them, and each would need its own merge, caps and top |
| **Today's stage as the only leaf that reads a table, and operators over small relations above it** | Built |

The last commit with the single reducer is the parent of "Plan SQL as a relational tree".

## Choices

- **Rows are groups.** `SELECT a, b` is `GROUP BY a, b` with a count, which the coordinator repeats. Its `ORDER BY` becomes a score and a prefix of the key, since rankings break ties by the key's bytes. So rows needed no new message, merge or cap.
- **Every table of a join is grouped and counted,** and a joined row weighs the product of the counts. The planner then need not know which table is large, and has no statistics to be wrong about. An aggregate is split where that is exact:
  through `CASE`, and through a product with the other side. A sum of floats travels unrounded, so it is still rounded once.
- **One set of terms for the whole statement.** Flattening a nested select is then only a matter of names, and a wrapped statement has the very bytes of the plain one's plan. A subquery is a term whose arguments are the outer values that it names,
  so the check of `GROUP BY` needs no case for it, and it is joined wherever it is first needed: before the groups, after them, or after the `LIMIT`.
- **The planner may ask for rows, and is then run again.** A subquery becomes a real constant or list, which the old code folds and pushes into the scan. Parameters in terms, bound late, would have needed a second way to do each of those.
  A pass takes about as long as planning did before. Without any rows, the same pass describes a statement.
- **Hosts run the coordinator's own operators** where they must see whole partitions: windows within the partition key, joins by it, and joins with a side that was sent. The planner builds the usual nodes, and ships the chain.
  A first version had a special plan for windows and another for joins, and could do neither `EXISTS` nor both at once.
- **Those stages are never reused.** They are `key` functions without a grouped input, which the hosts already ran on whole partitions. So no label enters a stored sum, and no cache holds a partial for each row.
- **Sending the small side is the fallback, and not the rule.** Groups by the join's key come from stored sums, and a sent join is a scan. So it is tried only after a cap has refused the groups.
- **Rows without a key are published as a `410`.** Skipping publication would have lost the receipt, and the check that a new leader's catalog is current. The command and the Python client gave every query a random key, so they no longer do.

## Figures

Ten million payments and three small tables on four nodes of one core, beside DuckDB with four threads on the same cores. The machine had other work at a load of 40 to 75, so a figure varies twofold between runs.
*Cold* is a statement's first time after a restart, and *moved* the median of three more whose window starts a second later. DuckDB's is its best of four. Every answer was compared.

Of the 25 questions, 20 were then right and none wrong. Four of the rest needed functions of times or percentiles, and one needs a shuffle. The medians of two runs were 101 and 126 ms cold, 8 and 9 moved, and 52 and 70 for DuckDB.
A model then wrote 27 harder ones, of which 23 were answered before the last two rows below were built, and 26 after.

| Runs as | Question | Cold, ms | Moved | DuckDB |
|---|---|---|---|---|
| A window over groups | growth by month | 10 | 4 | 1,009 |
| A join after the sums | exposure by the tier of 50,000 merchants | 73 | 34 | 18 |
| The same, on two keys | a month's total at each day's rate | 64 | 71 | 219 |
| A lookup on the coordinator | a day's payments that a file lacks | 604 | 78 | 16 |
| The latest rows, by an index | a merchant's last 50 chargebacks | 1,259 | 8 | 24 |
| A top of rows by a number | the 20 largest of all payments | 66 | 65 | 106 |
| A top of rows by a string | the first 20 ids | 870 | 748 | 99 |
| Distinct partition keys | cards by month | 548 | 523 | 1,609 |
| A window on the hosts | each card's previous country, over all rows | 1,117 | 1,216 | 2,577 |
| A join within partitions | payments within an hour of a decline | 76 | 22 | 16 |
| `NOT EXISTS` within partitions | a month's payments of new cards | 951 | 721 | 850 |
| A side sent, after a cap | payments by day and tier for 90 days | 1,060 | 871 | 439 |

What worked before costs about the same. On one node with 50,000 rows, in three alternating runs against 0.8.0, planning a summary took 170-216 µs for 144-195, and the work above its stage 20-24 µs for 10-17.
The first ten of 50,000 groups take 1.5-2.0 ms where they took 15-17, since they are picked with a heap before their outputs are computed.

Beside real hosts of 0.8.0, with only the gateway or one more node upgraded, 1,720 random statements gave DuckDB's answers or an overflow.

## What was wrong at first

- **Splitting a condition at every `AND`** broke `GROUP BY a AND b HAVING a AND b`, as the groups have the whole and not its parts. An assertion that each node has the columns it needs refused it, and an existing test found it.
- **Joining by the partition key on the coordinator whenever one side's conditions leave few rows.** Few rows still made many groups, once the aggregates needed further columns. Large tables now always join on the hosts, and few rows become a list of keys for that scan.
- **Pruning the columns of a select with a `LIMIT`.** Ties go by the columns that travel, so two uses of one name from `WITH` could have seen different rows. Found by reading, and not by a test.
- **A local top in a `key` function drops its losers after each batch,** which is wrong for a count whose key may come again. Only tops of rows use that, where a loser stays one.
- DuckDB drops digits when a sum of decimals meets a finer decimal, so the random comparison casts that sum first.

## Left open

- A query's stages run one after another, each on its own snapshot. Independent ones could run together.
- Groups of groups by the partition key, as in a histogram of payments per card, still send a group for each key at first. Hosts now finish those once that has met a cap.
- A top of rows by a string makes a key for every row, as only a number can be compared with the bar first.
- Relations have 128 bits a cell, and rows are copied into them one by one. A window on the hosts takes about 450 ns a row.
- A join by the partition key keeps one partition of a table in memory. A merge of both in order of the key would have no such bound.
