# Asking in SQL

Every new question took C++, a build and a deploy, which is seconds of compiling on a node that has the toolchain. A query had to keep all promises of a call, and to use the stored tree, or a year would again cost a year's rows.

| Option | Verdict |
|---|---|
| Write a service for each query, and deploy it | Seconds for each new question, no way on nodes without a compiler, and a catalog entry each |
| One deployed service that interprets SQL in the sandbox | A stage's columns and tallies are fixed in its manifest, and a turn sees one row, so it would interpret row by row |
| Embed DuckDB | A second engine, with its own scans, memory and merges, and no slices |
| **A `Program` whose `row` function is data** | Built |

`Program` became an interface. A query's function is a list of terms, which travels as the job's arguments, and whose hash stands where an artifact's would. So no message changed, and the recipes on disk bring their function along.
Admission, the fence, the gate, top-K rounds, slices, publication and replay do not know that it is a query. A host needed one line: where it looks an artifact up.

## Choices

- **Constants are taken out before PostgreSQL's parser sees the text.** Its printer recurses without a bound, loses integers below 1, and takes time for each item of a list. What is left is at most 8 KiB and is parsed once for each shape.
- **One evaluator,** a column at a time, for rows in 64 bits and for groups and constants in 128. Every value is an integer: a float by its order, a string by its code.
- **An overflow is a flag like null.** A column at a time computes rows that `CASE`, `FILTER` or `WHERE` pass over, and those must not fail. A row's outcome must also not depend on its chunk, or slices would differ from scans.
- **A comparison with a constant is a range of the other side's integers.** That rounds `price > 1.005` exactly, cannot overflow, and is what a scan takes. It passes through `date_trunc` of a fixed length, so `ts::date = …` is a window.
- **Keys are bytes that sort as `ORDER BY` does,** since hosts break ties by them. The SDK's tuples put nulls first, so these are written otherwise.
- **Hosts rank only where their order is the statement's.** A sum of no values is 0 to them and null in SQL, and a zero divisor is last to them and infinite in DuckDB. Such a query sends all its groups.
- **The right to read is that of the node which took the token,** as for every other request. The table is known only after parsing, which belongs on a worker of the coordinator, so the request carries the names of the readable tables.

`count(DISTINCT x)` is a second tally by group and value. It is exact and uses slices, but its pairs all reach the coordinator. The risk service counts distinct accounts by a `key` function, which sends no pairs and reads every row; that is not built for SQL.
