# Trying joins on made-up rows

The trial [is deleted](adding-up.md). b837c4a is the last release that had it.

The SDK cannot see the keys of a standard container, and a wrong join has the same form as a right one. So `call/join_trial.cc` tests what makes it wrong: its answer depends on which rows share a partition.

- **The rows are made up,** because real ones show a wrong join only where some partition has both sides, and the coordinator has none. No two tables share a partition key, so a cluster could place them together or apart.
- **It runs on the host,** because a right function may fail on such rows, and a guest cannot survive that. A trap in both placements, or a cap that is passed, shows nothing. Its caps are [small](bugs/join-trial-outlasts-the-deadline.md), so that the call keeps its time.
- **It runs at each call,** because the arguments may choose the join. Nothing is cached, so a call has the same verdict on every node.
- **The values come from the module and the stage's arguments** (`call/trial_values.cc`), since a join may count only rows that pass a test. Strings are the module's literals, which `-fno-builtin-memcmp` keeps in memory.
  Numbers are those below 32, and those that the functions which read rows compare with; `tallyhost-compile` lists them. Drawing them at random missed `kind == 7`.
- **There are up to seven sets of rows:** small numbers, the arguments, the code's positive numbers, its negative ones, [unlike amounts, nulls](bugs/trial-misses-joins-on-nulls-and-shares.md), and [times at all hours and distances](bugs/trial-misses-joins-on-times.md). A function that fails on one set is still tried on the others.
- **A table that two inputs read is tried whole and in halves.** Both inputs get every row, as they would in a cluster.

Six cases are let through, since their answers can be right:

| Case | Why |
|---|---|
| One partition, or filters that leave one key | All rows meet |
| The answer also changes when one table is split, or in a join with itself one input | It is meant to depend on the partitions, or it breaks ties by order |
| In a join with itself, the reducer returns a plan that [leads to one answer or cannot be followed](bugs/self-join-escapes-the-trial.md) | It may list each partition's candidates |
| The difference needs negative or large numbers on both sides | [A packed key](bugs/trial-refuses-a-packed-key.md) loses its partition key to them, and sums of them cancel out |
| Only the last digits of fractions differ, or one table's large values round | The service sums doubles itself |
| A module from before 0.4.0, or for a join with itself 0.5.0 | It may join by an id that its rows make unique. A rebuild asks it to add the partition key |

The further sets cost time. On one node with two empty tables, the fastest of 200 calls of a right join took 1.3 ms where 0.4.0 took 1.0 ms, and 2.5 ms for 1.3 ms if the stage reads a string column.
Each figure is from one run on a busy machine, and from before a right stage was tried in every deal, which doubles the runs. Once the trial has used one run's share of CPU in all, it starts no further set, and a run on a further set gets only 10 ms.

## An attempt to tell ties from joins

2428a64 and 2a0ffc0 were undone. They are worth reading before another attempt.

A *deal* says which table gets the lowest keys. "The ten smallest amounts of two tables" and "pairs with equal amounts and `a.card < b.card`" both differ in some deals, so the deals alone cannot tell them apart.
The change added three tests for a tie: whether the partial grows when one table's rows lie apart, whether partitions of one row of each table matter, and whether 32 copies of the rows hide the difference.
A second search then took a difference in one deal for a join, unless it was a tie.

Generated stages were called on one node with three small tables, each with many values of `k`. The table counts the calls that got `wrong_join`.

| Stages | Calls | 0.4.0 | 0.5.0 and now | The attempt |
|---|---|---|---|---|
| 48 right ones over two or three tables, mostly lists | 2,336 | 199 | 382 | 6 |
| 106 wrong ones over two or three tables | 226 | 183 | 144 | 183 |
| 72 right ones that read one table twice | 1,656 | not tried | 57 | 57 |
| 6 wrong ones that read one table twice | 138 | not tried | 107 | 138 |

No call of that corpus was judged worse. But within 20 minutes a tester found five kinds that were: it [published a wrong count beside a list](bugs/wrong-count-beside-a-list.md), [missed deadlines](bugs/second-search-passes-the-deadline.md),
and refused [tops](bugs/tie-through-a-top-is-refused.md), [packed keys](bugs/small-packed-key-is-refused.md) and [differences of doubles](bugs/difference-of-doubles-is-refused.md). It traded wrong answers for others, and stopped services that had run.
A corpus by the author of a change finds too little.
