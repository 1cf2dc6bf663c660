# Trying joins on made-up rows

The SDK cannot see the keys of a standard container, and a wrong join has the same form as a right one. So `call/join_trial.cc` tests what makes it wrong: its answer depends on which rows share a partition.

- **The rows are made up,** because real ones show a wrong join only where some partition has both sides, and the coordinator has none. No two tables share a partition key, so a cluster could place them together or apart.
- **It runs on the host,** because a right function may fail on such rows, and a guest cannot survive that. A trap in both placements, or a cap that is passed, shows nothing. Its caps are [small](bugs/join-trial-outlasts-the-deadline.md), so that the call keeps its time.
- **It runs at each call,** because the arguments may choose the join. Nothing is cached, so a call has the same verdict on every node.
- **Strings come from the module's own literals and the stage's arguments,** so that `category == "food"` is met. `-fno-builtin-memcmp` keeps short literals in memory. Numbers are in the code and are not collected, so only those below 32 are sure to be met. Drawing them at random missed `kind == 7`.

Four cases are let through, since their answers can be right:

| Case | Why |
|---|---|
| One partition, or filters that leave one key | All rows meet |
| The answer also changes when one table is split | It is meant to depend on the partitions, or it breaks ties by order |
| Only the last digits of fractions differ | The service sums doubles itself |
| A module of an earlier SDK | It may join by an id that its rows make unique. A rebuild asks it to add the partition key |
