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
| `WITH RECURSIVE` | One operator on the coordinator, whose tables are read once before it | A round of scans for each step. The price is that those tables must fit the caps |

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

The aims were DuckDB's time when cold, and a tenth of it when moved. Both are missed: on four nodes it is 1.2 to 1.7 times as slow cold, and 6 to 11 times as fast moved. On 24 it is 1.4 to 2.1 times as slow, and 4 times as fast. [Later work](sql-speed.md) closed most of the gap.

- **Sums came too late for an analyst.** They are made seconds after the first call, and their making then delays the next queries. A query that has no sums now moves its last tally, and counts as demand only if it must scan.
  One that has sums pays nothing for this. Trying the copy of recent rows first was wrong too: building it was 80% of the CPU of a second call.
- **The evaluator's loops and the nearest float of a quotient were 36% of a cold query's CPU.** With vector loops and a short cut for small quotients, the nodes' CPU for three questions went from 385, 822 and 337 ms to 229, 603 and 295.
- **Still slow when cold:** a first look-up by an index, which builds it. **Never reused:** distinct partition keys, and a query whose moving constant is inside an aggregate, since that makes another function. Joins of 50,000 groups spend their time on the coordinator.

## Checks

Thirty more questions of a risk team all give DuckDB's answers. They were written after most of this was built, so they say less about what is missing than a stranger's would.
The random comparison with DuckDB ran for about 12 minutes on new seeds, with some 21,000 statements of the older kinds and 7,000 of the new. It was not clean. Two statements failed. Both are mended, and a [longer run](sql-zeros.md#the-long-comparison) followed:

| `TALLYHOST_QUERY_SEEDS` | Test | Cause |
|---|---|---|
| `111-111` | `test_random_functions_and_statistics` | A wrong answer. Under a `LEFT JOIN`, `amount / -ratio` with a ratio of zero gave the other infinity, since the divisor travelled as a key, which is never `-0.0` |
| `105-105` | `test_random_outer_joins_sets_dependent_subqueries_and_lists` | A refusal. `a JOIN (b RIGHT JOIN c …)`, with a condition on `a` and `b` alone, paired all groups of `a` and `c` first. An outer join whose nulls a later condition drops is now an inner one, so it can be reordered |

Inner joins had the first fault too. It was first mended for grouped joins, with a further key for the sign, and then by [one rule](sql-zeros.md).
Sending the column in place of the computed float was tried before either. It mended a computed `-0.0`, but not a stored one.

DuckDB gives false for `x = ANY(NULL)`, where PostgreSQL and the store give null, so the comparison does not draw that.

Fifty more statements were written to be awkward, in PostgreSQL's everyday forms. Seven were answered, and now 34 are. `tests/postgres/analyst_statements.sql` compares such forms with PostgreSQL 15.

## Left open

- A join of two large tables by other than their partition keys, which one of the 25 questions needs.
- Among the other 16 are `age`, `random`, `TABLESAMPLE`, `json_agg` of a row, `OVERLAPS`, `money`, `'infinity'`, `DISTINCT` in a window and `EXPLAIN ANALYZE`.
- Both sides of a `FULL JOIN` must fit the caps.
- `unnest` of integers gives them the type `numeric`.
