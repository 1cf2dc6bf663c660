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

## Cost beside the risk service

`tallybench run --sql` asks the mixes' summaries and tops as queries, and its oracle found no wrong answer in the `history` mix on `share` or in classes A to D.
The figures are the nodes' CPU a call in SQL over that of the service, for pairs of 4 s runs in turn on one running cluster. Nine cores were shared with other work, on a machine at a load of 100 to 200.

| Class | Ledger and rate | Each pair |
|---|---|---|
| A: a summary of 50 to 1,000 accounts | `hour`, 3 nodes, 12 partitions, no writes, 200/s | 1.22, 1.03, 1.07 |
| B: a summary of all, at first | the same, 40/s | **1.74**, 1.46, 1.48 |
| B, with the two changes below | the same | 0.92, 1.11, 1.02, 1.01 |
| C: top accounts | the same, 20/s | 0.99, 1.04, 1.02 |
| D: top merchants | the same, 20/s | 1.34, 1.08, 1.02 |
| E: a summary of a list | `share`, host and gateway together, with writes, 500/s | 1.11, 1.24, 1.33 |
| F: a summary of all | the same | 0.79, 0.98, 0.90 |
| G: tops | the same | 0.84, 0.85, 0.85 |

On `share` the host was still making slices for both, and that work counts for whichever run it fell into. In E it took the host alone to 1.9 times, while a profile showed the same cost for the calls themselves. So F and G are no gain, but noise of that size.
Cold runs of the whole mix, each from an empty tree, were overloaded by the other work and say nothing.

I had expected the parser to be the cost. It is not seen: the gateway took 0 to 90 µs more a call, of about 630. The cost in B was that SQL asks for a minimum and a maximum of each kind, and the service for one of all.
The adder stored each row's, so each waited for the last, which was 23% of the profile. It now stores only a value that beats its group's best. Filling the constant of `count(*)` for every chunk was another 2%.
My first version of that loop kept a best for each code, though two codes can be one group. The random queries caught it, and the adder's own test had not.

## Bad and huge statements

Two runs of the fuzzer under ASan and UBSan, of 80,000 and 54,000 inputs with six statements each, found nothing. Debian's parser is not instrumented, so only a crash would show there.
The dearest statement tried, a list of 390,000 constants, took its handler 103 ms. The handler is bounded by sizes and not by `cpu_ms`. Queries of 230 products or 250 sums over 5.8 M rows ended with `budget` in under a second.

## What went wrong

- The range of a bucket was turned into one of times in every clause, so `HAVING day >= …` seemed to name a column that is not grouped. The random queries had no such `HAVING`; a second reader's did.
- Refusals are logged with their cause, which here quotes the caller's constants and could forge a line. Such causes are now left out.

## Left

All queries of a principal are one flow for admission, so one dear question makes its cheap ones wait. A flow for each plan would let a caller multiply its share.

`count(DISTINCT x)` is a second tally by group and value. It is exact and uses slices, but its pairs all reach the coordinator. The risk service counts distinct accounts by a `key` function, which sends no pairs and reads every row; that is not built for SQL.
So merchants by distinct accounts, over 5.8 M rows of the ledger, passes `partial_bytes` as a query.
