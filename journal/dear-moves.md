# Moves of leaders that cost more than they gain

[Among 50 machines](year-on-fifty.md) the balancer gave the busiest partition's host two more partitions, and moved 13 leaders to colder replicas, which cost 5% of half a minute's calls. On `rack` it took the standby away,
and two of its moves cost about 2,200 and over 1,000 calls. Each of those two was to gain under 10%, on a host that was about 60% busy. The floor is a move that costs no call, or none.

| Cause | Change | Evidence |
|---|---|---|
| A host's time included rehearsals and the slices of followed partitions, up to half a core. Those stay wherever the leaders go, and a full host rehearses least | The scheduler counts that time apart, and samples leave it out | On `rack` a fair share fell from 57-68% busy to 40-45%, with other changes between those runs |
| Kept sums make a large partition look ordinary, so its host seemed to have room | A host takes nothing more if one of its partitions has over a host's share of the work, or of the rows that calls cover. That partition moves only if its host is the busiest | Made-up fleets of 48 to 60 hosts gave such a host up to five partitions in four of six sizes, and now in none |
| Only cold leaders held a review up, and cold followers did not | A sample names all cold replicas, and none of them is chosen | A test of the planner alone |
| A move went ahead when its notice ran out after 45 s | It is dropped. The planner asks again only for a gain of 38%, and that move is forced | Both dear moves on `rack` came 45 s after their decision, during a deploy |

## What failed

- **A floor under the weight,** of half a partition's share of the covered rows. Four of the six fleets still failed. A higher floor would make that host look the busiest, and hide others that need relief. So size is a flag and not a weight.
- **Taking cold replicas out of the placement** that the search sees. A standby that was cold for a moment then no longer counted as one, and six leaders moved to make another.
- **Guarding only the search.** The partitions of a new standby went to the host with the least weight, which was the giant's.

We first blamed both dear moves on the deploys that they followed. The log of the catalog's leader showed them only as decisions, 45 s earlier.

## A log that outran a copy

During the load of the year, the log outran each copy of 7 GB, and two replicas were made three times. A leader kept the entries after a copy in 64 MiB of memory, and a copy at 64 MiB/s takes 110 s.

| Option | Verdict |
|---|---|
| Refuse writes until the copy ends | It would stop the load on all twelve partitions of the host |
| Copy faster | It takes the core and the link from calls, and only moves the limit |
| **Keep the log's files** | Chosen. They stay until they are as large as the copy, when another copy is cheaper. A purge or a short disk still takes them |

The node has one log for all its replicas, so this holds while the node writes less than a copy moves. Only a test on simulated nodes shows it.
