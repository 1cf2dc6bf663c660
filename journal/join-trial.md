# Trying joins on made-up rows

The SDK cannot see the keys of a standard container, and a wrong join has the same form as a right one. So `call/join_trial.cc` tests what makes it wrong: its answer depends on which rows share a partition.

- **The rows are made up,** because real ones show a wrong join only where some partition has both sides, and the coordinator has none. No two tables share a partition key, so a cluster could place them together or apart.
- **It runs on the host,** because a right function may fail on such rows, and a guest cannot survive that. A trap in both placements, or a cap that is passed, shows nothing. Its caps are [small](bugs/join-trial-outlasts-the-deadline.md), so that the call keeps its time.
- **It runs at each call,** because the arguments may choose the join. Nothing is cached, so a call has the same verdict on every node.
- **The values come from the module and the stage's arguments** (`call/trial_values.cc`), since a join may count only rows that pass a test. Strings are the module's literals, which `-fno-builtin-memcmp` keeps in memory.
  Numbers are those below 32, and those that the functions which read rows compare with; `tallyhost-compile` lists them. Drawing them at random missed `kind == 7`.
- **There are up to seven sets of rows:** small numbers, the arguments, the code's positive numbers, its negative ones, [unlike amounts, nulls](bugs/trial-misses-joins-on-nulls-and-shares.md), and [times at all hours and distances](bugs/trial-misses-joins-on-times.md). A function that fails on one set is still tried on the others.
- **A table that two inputs read is tried whole and in halves.** Both inputs get every row, as they would in a cluster.

Seven cases are let through, since their answers can be right:

| Case | Why |
|---|---|
| One partition, or filters that leave one key | All rows meet |
| The answer also changes when one table is split, or in a join with itself one input | It is meant to depend on the partitions, or it breaks ties by order |
| It lists the first few rows of several tables, and they tie | See below |
| In a join with itself, the reducer returns a plan that [leads to one answer or cannot be followed](bugs/self-join-escapes-the-trial.md) | It may list each partition's candidates |
| The difference needs negative or large numbers on both sides | [A packed key](bugs/trial-refuses-a-packed-key.md) loses its partition key to them, and sums of them cancel out |
| Only the last digits of fractions differ, or one table's large values round | The service sums doubles itself |
| A module from before 0.4.0, or for a join with itself 0.5.0 | It may join by an id that its rows make unique. A rebuild asks it to add the partition key |

The further sets cost time. On one node with two empty tables, the fastest of 200 calls of a right join took 1.3 ms where 0.4.0 took 1.0 ms, and 2.5 ms for 1.3 ms if the stage reads a string column.
Each figure is from one run on a busy machine, and from before a right stage was tried in every deal, which doubles the runs. Once the trial has used one run's share of CPU in all, it starts no further set, and a run on a further set gets only 10 ms.

## Ties and joins

A *deal* says which table gets the lowest keys, and a *turn* is one row of each table. "The ten smallest amounts of two tables" and "pairs with equal amounts and `a.card < b.card`" both differ in some deals, so the deals alone cannot tell them apart. Three more tests do:

- **Does the stage cut a list?** All rows are given to one table, so nothing is joined. If the partial grows when they lie apart, the stage cuts.
- **Does a turn matter?** A join finds matches in partitions of one turn each. A list of ten loses nothing there.
- **Do copies hide the difference?** With 32 copies of the rows in other partitions, the reducer prefers a copy to either of two tied rows. A join's matches still count. This serves lists that are shorter than a turn, and a `Min`.

The first search needs a difference in every deal, and lets it through if the stage cuts lists of two tables and the tests show a tie. The second search needs a difference in one deal only, and evidence that it is no tie.
It leaves out negative and large numbers, and ends when the whole trial has used two shares of CPU.

Generated stages were called on one node with three small tables, each with many values of `k`. The table counts the calls that got `wrong_join`. Each time is from one run on a busy machine.

| Stages | Calls | 0.4.0 | 0.5.0 | 0.6.0 |
|---|---|---|---|---|
| 48 right ones over two or three tables, mostly lists | 2,336 | 199 | 382 | 6 |
| 106 wrong ones over two or three tables | 226 | 183 | 144 | 183 |
| 72 right ones that read one table twice | 1,656 | not tried | 57 | 57 |
| 6 wrong ones that read one table twice | 138 | not tried | 107 | 138 |

No call is judged worse than in 0.5.0. Against 0.4.0, 10 wrong calls are [still missed](bugs/trial-misses-ordered-joins-of-equal-values.md), and 2 right ones are refused that pack a key as `card * 100 + kind`, where made-up kinds pass 100.
The right calls of the first row took 3 ms on average in 0.4.0, 7 ms in 0.5.0, and take 22 to 36 ms now. Those of the third row took 6 ms, and take 10 to 25 ms.
