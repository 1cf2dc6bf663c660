# One version of each partition for a call

Each plan of a call passed its own fence, so [books that always balance did not](bugs/statement-reads-two-moments.md).
A call of one plan must cost what it did, and a join with a small table must keep its running tally under writes.

## The rule

- A statement knows whether its first plan is its last. If not, its orders carry a random id. A host pins the version that the first order has **read**, which may be later than the fenced one.
- A later plan reads the pinned version. It may take a timeline's later one in two cases: its own tables have not changed since, or it is the last plan and the earlier plans' tables have not. Either way, the whole statement is true of one version.
- Each report names its versions by log index. If one differs from the first plan's, the call starts over. That check is the proof, so a lost pin or a new leader needs no other code.
- A pin ends with its call, its deadline or its leader's term. A purge waits for it, as it does for a running scan.
- Nothing tells whether a service's reducer will ask for another round. A call that comes to one without a pin starts over, and its coordinator then pins that route until 32 calls in a row have had one plan.

## Options

| Option | Why not |
|---|---|
| Compare the indexes, and pin nothing | It needs no level, but no statement would end under steady writes |
| Start over, pinned and as with a receipt, when a table comes a second time | A sketch gave 0 wrong answers of 3,252, at 28 ms against 20. But two tables of one partition are still read at two moments, the first plan runs twice, and running tallies are off |
| Pin each statement of several plans at its first fence, and never move | With several clients and steady writes the timeline is nearly always ahead of the pin, so the large table of each join would be scanned. Not measured |
| Move the pin with each plan | A plan that is sent twice, as after a wrong forecast, leaves two candidates. Only a chain of indexes could tell them apart |
| Pin every call of a service with several stages | Most such calls have one plan, and each would report and release every partition |

## Cost

The nodes' CPU for each statement, with three nodes on four shared cores, two million rows, four clients and steady writes. These are single runs of 3 s,
and the later build has other changes of SQL too. The machine was too busy to compare times.

| Statement | 0.9.0 | Pinned |
|---|---|---|
| One plan | 4.3 ms | 4.2 ms |
| A join with a small table | 6.0 ms | 6.2 ms |
| Two sums of one table | 5.0 ms | 6.3 ms |
| A median | 38 ms | 33 ms |

- A plan that may not move scans, or uses stored sums, where it would have moved a running tally. That can hit the second plan of a table, a join of two tables that are both being written, and a service's later round without keys.
- A change of leader between two plans runs the call again, since the new leader's first entry has moved the index. How often lending does that to long statements on hundreds of hosts was not measured.
- Each report of a pinned plan has an entry for each partition, and each host gets one release, with its next wave.
