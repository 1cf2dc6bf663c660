# The sign of a float's zero

Rows travel as groups, and a group's key has one zero. So a listed `-0.0` became `0`, and `x / -0.0` after a subquery or a join gave the other infinity: a wrong answer.

| Option | Result |
|---|---|
| Find the floats whose sign may show, and send a further key with it | [Built first](sql-for-tools.md#checks). It mended grouped joins only, and each new path needed it again. b62ac1d2 is the last commit with it |
| Fold the zeros when rows are stored | Loses what was written, and does nothing for a computed `-0.0` |
| A float that is only carried keeps its bits | Chosen |

A carried float travels as an integer, so nothing on its way can fold it. Comparisons and hashes fold the two zeros. Keys of `GROUP BY` and `DISTINCT`, aggregates and elements of arrays have one zero.
The cases are in `tests/query/statements/zeros.test`, and the random comparison draws more. It avoids floats that are also keys of a sort or a window, or outer columns, where DuckDB itself loses the sign.

## The long comparison

The aim was five core-hours of random statements without a difference from DuckDB, also during writes and faults. That is missed: the last commit that was compared ran for 2.1.
The figures are of `tests/query/test_query_answers.py` with `TALLYHOST_QUERY_SEEDS`, and count the CPU time of the nodes and of the test with DuckDB.

| Commit | Seeds from | CPU, s | Statements | Differences |
|---|---:|---:|---:|---|
| b62ac1d2 | 1000 | 1,292 | 51,751 | None. Some clusters found no free ports |
| 3e42c2f2 | 2000 | 661 | 28,145 | The same |
| 84a195a4 | 3000 | 3,200 | 123,882 | None |
| b8598cc4, f5139ec9 | 4000, 5000 | 921 | 23,814 | 164 failures, from [crashed nodes](sql-speed.md#what-failed) |
| 8239dce0 | 6000 | 7,595 | 275,919 | None |

The two changes for [the first rows of a table](sql-speed.md#the-first-rows-of-a-table) came later. For the second, 360 random statements ran under a small cap: 269 equalled DuckDB's, and 91 with a distinct count or an extreme of strings were refused.
The fuzzers have the new forms, but were not run on them.
