# The SQL that tools and analysts type

Once [PostgreSQL's clients](postgres-protocol.md) could connect, none could list a table. They ask `pg_catalog` with arrays, series, `regclass` and subqueries that name outer columns anywhere.
Analysts lacked outer joins, `EXCEPT`, `DISTINCT ON` and `ROLLUP`, and a large distinct count was refused under writes.

## The catalog

Matching the text of a client's statements breaks with its next release. So the catalog is about 50 tables in memory, made for each query from the tables that its caller may read, and asked like any others.
90 statements captured from `psql`, JDBC and SQLAlchemy were compared with PostgreSQL 15. None fails. The answers differ where the store does, as in having no sizes.

## Small means for many constructs

| Construct | Is | In place of |
|---|---|---|
| An array, or a `regclass` | A text as PostgreSQL prints it, with a mark in its type | A new kind of cell in every key, sort, join and encoding. The price is parsing at each use |
| A subquery with outer columns anywhere, or `LATERAL` | One run for the distinct outer values, joined back by their number | A run for each outer row, which would be a scan for each |
| The first n rows of each key | One scan for a bar per key, and one for the rows that reach it. The second proves the answer for its own snapshot | A top of rows for each key in the format of partials. The price is a second scan, and all ties travel |
| Grouping sets | A join of the finest groups to the numbers of the sets | A scan for each set |

## Distinct values

They took [5 or 24 passes](sql-functions.md#distinct-values). Now hosts keep their pairs of a group and a value, and each slice of the [shuffle](../docs/internals/formats/partials.md#shuffles) that rankings have sends on only its counts. That is one snapshot, so writes cannot disturb it.
The last commit with passes is the parent of "Count distinct values in a shuffle".

10 million payments on four nodes of one core, one run on a busy machine, in seconds:

| | Passes, cold | Again | Shuffle, cold | Again |
|---|---:|---:|---:|---:|
| Distinct customers by month | over 60 | | 3.8 | 0.8 |
| 10 million distinct ids | 33.8 | 12.4 | 7.5 | 1.4 |

DuckDB takes 1.7 and 0.5.

## Speed

The 25 questions of a risk team, on those rows in 120 partitions. DuckDB 1.5.1 has four threads on the same four cores. The machine's load was 50 to 150 on 32 cores, so only large differences count. Medians of the questions, in ms:

| | Cold | Window moved by a second | DuckDB |
|---|---:|---:|---:|
| Only stored sums for reuse | 257 | 77 | |
| A new query moves its running tally first | 134 | 9.0 | |
| The same, but after the copy of recent rows was tried | 130 | 39 | |
| As built, with the vector loops below: three runs | 65, 81, 196 | 8.6, 10.0, 10.7 | 53, 67, 115 |
| As built, with 24 nodes on those four cores: two runs | 149, 210 | 26.7, 24.5 | 103, 98 |

The aims were DuckDB's time when cold, and a tenth of it when moved. Both are missed: on four nodes it is 1.2 to 1.7 times as slow cold, and 6 to 11 times as fast moved. On 24 it is 1.4 to 2.1 times as slow, and 4 times as fast.

- **Sums came too late for an analyst.** They are made seconds after the first call, and their making then delays the next queries. A query that has no sums now moves its last tally, and counts as demand only if it must scan.
  One that has sums pays nothing for this. Trying the copy of recent rows first was wrong too: building it was 80% of the CPU of a second call.
- **The evaluator's loops and the nearest float of a quotient were 36% of a cold query's CPU.** With vector loops and a short cut for small quotients, the nodes' CPU for three questions went from 385, 822 and 337 ms to 229, 603 and 295.
- **Still slow when cold:** a first look-up by an index, which builds it. **Never reused:** distinct partition keys, and a query whose moving constant is inside an aggregate, since that makes another function. Joins of 50,000 groups spend their time on the coordinator.

## Checks

Thirty more questions of a risk team all give DuckDB's answers. They were written after most of this was built, so they say less about what is missing than a stranger's would.
The random comparison with DuckDB ran for about 12 minutes on new seeds, with some 21,000 statements of the older kinds and 7,000 of the new. It was not clean. Two statements failed. The first is mended, and the second is a [known issue](../docs/known-issues.md):

| `TALLYHOST_QUERY_SEEDS` | Test | Cause |
|---|---|---|
| `111-111` | `test_random_functions_and_statistics` | A wrong answer. Under a `LEFT JOIN`, `amount / -ratio` with a ratio of zero gave the other infinity, since the divisor travelled as a key, which is never `-0.0` |
| `105-105` | `test_random_outer_joins_sets_dependent_subqueries_and_lists` | A refusal. `a JOIN (b RIGHT JOIN c …)`, with a condition on `a` and `b` alone, pairs all groups of `a` and `c` first |

Inner joins had the first fault too. Now, in a grouped join, a float key whose sign may show (in a divisor, or through a function) travels with a further key, `x = 0 AND 1 / x < 0`, and the coordinator restores the sign from it. Groups and joins still compare the key with one zero. The cases are in `tests/query/statements/zeros.test`.
Sending the column in place of the computed float was tried first. It mended a computed `-0.0`, but not a stored one.
A listed row, a column of a subquery and a row that hosts join still have only one zero.

DuckDB gives false for `x = ANY(NULL)`, where PostgreSQL and the store give null, so the comparison does not draw that.

## Left open

- `WITH RECURSIVE`, and a join of two large tables by other than their partition keys, which one of the 25 questions needs.
- Both sides of a `FULL JOIN` must fit the caps.
- `unnest` of integers gives them the type `numeric`.
