# SQL at DuckDB's speed

A risk team's questions were [1.2 to 1.7 times as slow as in DuckDB](sql-for-tools.md#speed) when cold. The aims were DuckDB's time, and a tenth of it once a question's window has moved.
Compiling queries had been [turned down](sql.md). Profiles showed that it was not needed: most time went into work for each row that could be done once for a batch, a block or a dictionary.

## Each change

The nodes' CPU time in ms for one question, on 10 million payments and four nodes. These are single runs on a very busy machine, so only large differences count. A row may include a little of the changes above it.

| Change | Question | Before | After |
|---|---|---:|---:|
| Keys of several parts are numbered densely, and spelled once for a batch | Two keys with few values | 125 | 61 |
| That, and periods of time in a vector loop | Week and network | 371 | 114 |
| Division by a constant in a vector loop | A histogram by `floor(amount / 50)` | 512 | 30 |
| The scan applies `LIKE 'p%'` | Payments by a prefix of the BIN | 612 | 297 |
| A filter tests each code of a lexicon once | The same | 297 | 218 |
| Distinct partition keys remember their dictionary | Distinct cards by group | 975 | 564 |
| Percentiles find buckets by columns | Percentiles, window moved | 142 | 100 |
| Rows are sorted by 64-bit words | A rank, window moved | 87 | 48 |

Three more were not timed alone. `WHERE` runs first, so other terms see only the rows that pass. Tests of strings are kept for a block. Tallies keep a lexicon's codes from block to block.
Together, the cold median of the 25 questions went from 144 to 114, and that of 20 more, on which I tuned, from 182 to 75.

## On an idle machine

68fb2f8d on an AMD EPYC, with 10 million payments in 120 partitions. Four nodes of one core and DuckDB 1.5.1 with four threads took turns on the same four cores. Each set had fresh processes without sums, and the files were in the page cache.
"Cold" is a question's first time, "moved" the median of three more whose window starts a second later each time, and DuckDB's figure the best of its four. Every answer equalled DuckDB's. These are the medians of the questions in three runs, in ms.

| | Cold | Moved | DuckDB |
|---|---:|---:|---:|
| 24 of the 25 questions, HTTP | 44, 46, 47 | 3.3, 4.0, 4.0 | 52, 54, 55 |
| The same, PostgreSQL's protocol | 39, 39, 47 | 2.9, 2.5, 3.0 | 52, 52, 52 |
| 15 that I did not tune on, HTTP | 44, 36, 35 | 2.8, 2.9, 3.9 | 29, 28, 36 |

Both aims are met on the 24. On the 15, cold is 1.0 to 1.5 times DuckDB's time, which misses, and moved is a ninth to a tenth. The earlier version was not run there, nor were 24 nodes or more rows.

A median hides that 11 of the 24 are slower cold than DuckDB. Among the worst:

| Question | Cold | Moved | DuckDB |
|---|---:|---:|---:|
| The first look-up by an index, which builds it | 286 | 4 | 9 |
| `NOT EXISTS` in another table | 72 | 45 | 12 |
| A join of 50,000 groups on the coordinator | 48 | 25 | 16 |
| `lag` over a week's rows | 204 | 36 | 68 |

A moved question's 3 ms are mostly fixed costs of a call, such as publishing its result. A constant that moves inside an aggregate still makes a new scan. One question joins two large tables by other than their partition keys, and is refused.

## The first rows of a table

None of those questions showed the worst gap. Every tool opens a table with `SELECT * … LIMIT n`. The [search for the latest rows](several-windows.md) read 256 rows for each that it wanted, on every host, and each became a key.
That suits 20 rows behind a filter. Now the first search reads at most 8,192 rows beyond twice the wanted, and later ones grow as before. CPU of the nodes, in ms, in single runs:

| `LIMIT` | Before | After |
|---:|---:|---:|
| 200 | 450 | 90 |
| 2,000 | about 4,000 | 110 |
| 10,001 | 14,270 | 720 |

Tools also list a column's values, with `GROUP BY x ORDER BY x LIMIT 1000`. That was refused once the values passed a cap. It now runs again as a top-K whose scores are all equal, since ties go to the smaller key. All customers take 2.2 s.
Planning it so at once would save the first try, but would add a ranking to the many small queries of that form. That was not timed.

**Left:** rows that are ordered by a string have no score, so each becomes a key. That takes 4 to 8 s of CPU here. A score from the string's first bytes would help.

## What failed

The loop that finds repeated keys in a batch read beyond the batch's rows when a key was nullable, and a node crashed. The quick tests passed. The random comparison found it on new seeds; cff3f86b mends it, with a case in `zeros.test`.
