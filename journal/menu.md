# The menu and the keeper of stored sums

[Stored sums](stored-sums.md) make a call's cost independent of earlier calls, but only for the functions and filters that have them. Slices left that choice to each host, which
learnt it from its own traffic. A host that led nothing knew nothing, and hosts that disagree are no use to a call that needs them all. [The manual](../docs/sums.md#the-menu) has the rules that were chosen.

All times are single runs on a 32-core virtual machine at a load of 35 to 55, on which the same work took up to twice as long as on a quiet one. **The target, on time 20 s after a cold start, is missed by far.**

## Who counts, and who decides

| Option | |
|---|---|
| Coordinators count | The first plan. A coordinator would have to run the guest for the function's digest on every call. It does not know how many rows a window covers, and learns nothing from a call that times out |
| The leader of one partition counts and decides | It sees every wide call, and needs no message. But a table with few partition keys has no rows there, and would never get sums |
| **Hosts count, and the catalog's leader decides** | A host has the key already, and the blocks' ranges. All nodes know that leader. A new filter costs one small message from each host |
| The menu in the catalog | It would be in logs, backups and archives, and a filter's value may be personal |

A key is wanted at its second order, once its scans have covered a quarter of the table. Renting until the price of buying would say a whole table, but a scan holds up calls and making does not.
The measure is a share of the table, so it is the same on every host and at every size. To find it reads a line for each block, so a listed key is weighed in one order of 16. A binary search
by the blocks' highest orders would be cheaper, but one row from the far future makes every window look empty to it.

Editions are ordered by their number, and not by the term of their leader. Otherwise a new leader with an empty disk would make all hosts remove their sums. A node sends the hashes of what it has, and gets the rest.
So a change costs one item, and a change of leader needs no history.

## A purge

Nobody can tell which filter's value is personal, and the sums of all others must stay. So the menu goes on serving from memory, and only its file is removed. An item carries the epoch after which it was asked for, and
a node stores only those that are later than the last purge. That epoch is from the start of the reporting host's count. With the time of the report, a host that had yet to purge would have put the value back on the disks of those that had.
A node that joins later goes by the catalog's note of the last purge.

The files of sums name a family by a hash. Whoever has the disk can test a guess of a value against it, until the item has been idle for two hours. A random salt in the item would end that, and was not built.

## A cold start

`bench/true-host --size share --only cold --up=--set=stored_sums_percent=100`: 2,000 calls/s of `history` on one core, of which a fifth is taken, with no sums and no key files. Other changes came between the runs, so only the stated effects belong to these.

| Change | Effect |
|---|---|
| First run: one partition after another | 7% on time in the first minute. Builds were competing for the core, so later runs had a higher priority |
| Led partitions take turns, from their newest blocks back | A call needs all four, and most windows are recent. The share on time then climbed steadily, from 10% at 5 s to 70% at 35 s. Before, it stayed near 35% for 40 s, in a run that had a stale menu as well |
| Kin share two filters and get all of each other's, where they had to share three and got only new ones | The menu was whole after 14 s in place of 40. Admission sheds the expensive routes first, so only 4% of the trailing tops were answered, and hosts hardly saw their filters. Without that admission it had taken 6 s |

In the last run the led partitions were done after about 60 s, with 24% on time in the first 30 s and 66% in the next. By arithmetic, 20 s is out of reach of any schedule. The 1,016 blocks take about 17 ms each for 51 families, which is
three times the prototype's. With a fifth of the core taken and a tenth for the loop, that is 25 s even if no call is served. The maker got about a third of the core. Half of the workers' time went to orders that lacked sums, and planned all their blocks before they waited or scanned.

With `--variant edits` at 1,000 calls/s, 96.9% were on time, with a p99 of 353 ms. That run began with a cold page cache, 25 s before it counted, and its answers were not checked.

## What went wrong

| Guess | What showed it |
|---|---|
| A replica's sums can be checked against any of its versions | A replica that replays its log passes through early ones, and the check removed the sums of all later blocks. The keeper now waits until it has caught up |
| A node with an empty menu is warm | A node on a new disk led before it had fetched the menu |
| A deploy may go on once the led replicas are warm | Another node's wishes reached the menu before this one had loaded the artifact, so it had left them out |
| It is enough to make a rewritten block's sums within 100 ms | With blocks of 1,024 rows, compaction rewrote a whole partition at once, and a call scanned it. They are now made inside the merge, unless writes pour in. That was not timed at full size |
| That also explained the first failover's scans | It was the gauge of cold replicas, which an idle keeper left at zero for a second. The test had been changed to avoid compaction meanwhile, and has its corrections of any age again |
| Removing the hosts' files makes a cold start | The gateway's menu spread again, and the hosts made the last run's filters too |
| The oldest items should come first on a short disk | An edited filter's old values would keep its new one out for two hours. Usefulness now halves each idle minute |

## Do the tests notice?

Each bug was put in by itself. The simulator draws stored sums in a quarter of its seeds, the first of which are 15, 16, 21 and 25.

| Bug | Simulator | Differential test | Fault run |
|---|---|---|---|
| A row is missing from some series | seed 15 | seeds 2 and 3, within three tables | caught in 15 s, with whole series left empty |
| Buckets are stored at half their size | seed 15 | **not caught** in six tables with sums | not tried |
| The same, once an outsider takes the lead | | seed 2, within two tables | |
| Records are not checked against their checksums | seed 25 | not tried | not tried |
| A dead row's extreme stands; dead rows are not subtracted; a block's expired rows are not cut | seed 15 each | not tried | not tried |

Lists of watched keys are made from the very rows that the differential test asks about, so its winners were always watched. It now gives an unknown key the leader's values and one more.
`tools/check-planted` keeps a wrong sum and a wrong bound.
