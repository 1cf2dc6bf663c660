# Tops from stored sums: watched keys

[The manual](../docs/sums.md#tops) says what was built. This says why, and what failed.

## The problem

A prefix sum cannot hold 200,000 merchants at every step. The slices had each host list its own leaders with one ceiling for the rest. That has two cliffs. The ceilings of 300 hosts add up past the bar
([tops across hosts](tops-across-hosts.md)). And once the heavy merchants change from month to month, a winner is light in the older months, so no host lists it there.
In a simulation with such drift, lists that each host chose proved no window of 90 days. One list for the whole cluster, with hashed buckets that are added up, proved all 19,440 calls of 90 days or more.

All times here are from a shared virtual machine with a load of 35-50 on 32 cores, where everything took two to three times as long as on a quiet one. Compare them only within a table. They are single runs.

## The rounds

| Option | |
|---|---|
| Teach `Evidence` about buckets | Every rule of hints, thresholds and relays would have changed. Not built |
| Keep a version on each host, and scan it for a later question | It costs every call a kept entry, a timer and a release, and the scan would run outside the scheduler. Relays would need state for each question. Not built |
| **Run the plan again, with the open buckets in its forecast** | Hosts keep nothing. The second run proves its top anew on its own snapshot, so buckets within a sixteenth of the bar are opened too. No message changed but the reply |

The sum of all sketches enters the old proof as one more source, which has told the watched keys. So `check_winners` checks every such answer, and a host without sums sends its tally as before.
We had expected such a host to cost a round. It seldom does: its best keys are the watched ones.

`top_bench` plays 300 hosts without relays. Whole tallies have the forecast of a call like theirs, which is their best case.

| k = 20 | Sketches: rounds; KiB; coordinator µs | Whole tallies |
|---|---|---|
| Merchants, Zipf 1.0, an hour | 1; 415; 529 | 1; 176; 356 |
| The same with a year's widths of sums | 1; 475; 560 | 1; 228; 384 |
| A tenth of an hour's rows | 1; 395; 584 | 1; 285; 698 |
| A hundredth | 1.6; 587; 809 | 1; 351; 936 |
| Zipf 0.8, a year's widths | 1; 871; 1,238 | 1; 389; 767 |
| Zipf 0.8, a tenth of an hour | 1; 721; 995 | 2; 773; 3,143 |
| Zipf 0.8, a hundredth | 2.8; 1,191; 2,040 | 1; 415; 1,193 |
| Accounts, an hour | 1; 15; 152 | 1; 76; 364 |

**So sketches of merchants cost the network twice and the coordinator half as much again as a good forecast does.** Their gain is on the hosts, which need no tally at all. The adding of floating bytes is the largest part of the merge.
At k = 100 a call sends 2.1 MiB, and 3.7 at Zipf 0.8, with relays of 20 hosts. That misses the target of 1 MiB. Its 541 exact sums alone take 0.8 MiB, so even buckets of four bits would miss it, and they are not built.
Once anyone had asked for 100, every call sent that much. A shorter top now joins neighbouring buckets: at k = 20 it sends 0.7 to 1.1 MiB, and 1.1 to 1.8 at Zipf 0.8, still in one round.

A local top first sent a ceiling for each partition, so that the coordinator could name those to scan. One ceiling for each host, and a floor in the second run, took a call from 29 KiB to 15.

## A lone host

One host has a 300th of the rows, so single payments matter in windows 300 times as long. On `share`, 28% of the tops had an open bucket. Nearly all had under 100,000 matching rows.

| Class G, a process on four cores | µs a call |
|---|---|
| A second order that scans the window | 4,038 |
| Extracts, and the host opens its buckets within the order | 884 |
| The same without an audit under way | 530 |

The first two rows both ran beside an audit. The two changes went in together. Under a filter of 1% the scan had read 10-30 M rows, and the extracts of such a window take 250-400 µs.
Extracts add 2.9 bytes a row for the mix's two tops, to 7.4. A failing window is the shorter the more partitions the cluster has, so large clusters make none.

Timers in a scratch build split a top of the whole mix:

| Mean µs | Plan | Records | Edges | Open buckets | Reply | Share with an open bucket |
|---|---|---|---|---|---|---|
| `history`: accounts; merchants | 41; 41 | 48; 57 | 213; 177 | 124; 80 | 31; 23 | 32%; 23% |
| `drift` | 59; 56 | 68; 81 | 298; 249 | 202; 164 | 41; 45 | 32%; 22% |
| `zipf-0.8` | 62; 50 | 72; 99 | 301; 222 | 193; 360 | 40; 34 | 32%; 34% |

On `history` and `drift`, no window with a million matching rows had an open bucket. The lists of merchants had 110, 382 and 172 keys, with 1,024, 1,024 and 2,048 buckets, and all sums took 1.37, 1.57 and 1.91 GB.
The edges, of 12,000-14,000 rows, are now the largest part. Opening reads them a second time.
On one pinned core a trailing top still took 360 µs against 171 from warm slices, which remember it.

## The list

The simulated design audited with real calls over trailing windows. That needs a first list from somewhere, a coordinator without a caller, and the meaning of the order column.
Surveys need none of those, and give the first list too: it came within two seconds of the first calls. Their price is chance. A sampled payment counts for hundreds, so every rule asks for some standard deviations beyond its threshold.
No run then made an edition by chance, but none lasted longer than a few minutes. What surveys cannot find is one huge payment in a long window. A report from the second run could add such keys, and is not built.

| `drift`, where a merchant has a usual country | Keys of merchants | Editions | Files | Making |
|---|---|---|---|---|
| One list for all filters | 1,337 | 4 | 3.66 GB while the last two were kept | 49 s |
| **A common list, and one for each country** | 382, and 162-327 | 1 each | 1.57 GB | 29 s |

We had chosen one list so that one pass could serve all filters. The independent filters still share one.

On the busiest partition nine rows in ten are one account's, so a sample's bar rested on a hundred rows. Chance raised it, and the list got 512 buckets. A survey now reads more rows by that key's share, and gives 1,024.
On 36 M of that partition's rows, the unfiltered tops of a million rows or more that opened a bucket fell from 21% to 5%. Shorter windows there still open nearly always, and then read the large account's rows too: 3.7 ms.
Extracts now hold only the unwatched keys: see [the variants](variants-on-sums.md#the-busiest-partition).

A local top uses the cluster's list too, where each partition's own had been planned. That keeps keys out of the files, and needs no second mechanism. It costs each record 160 sums, most of them zero.

At first every filter was surveyed in all 16 periods, which by calculation read 680 M rows for two tops. A filter that has the common leaders now gets two.
A node that had just begun to decide also ran whole audits back to back, as its gap started from half a second.
The common list is made without the filter that happened to be asked first. That is a precaution: we blamed such a list for sums that were made twice, and the cause was another.

## Adding rows

Placing a key and adding its score takes 4.1 ns beside a busy sibling thread, over half of it for the perfect hash.

| Tried | ns a row |
|---|---|
| The compiler's branch on whether a key is watched | 5.7 for the hash alone. An empty `asm` stops it |
| One loop that places and adds | 4.9: **slower.** Probably each load waits for the address of the last store |
| Four addresses at a time | 4.4 |
| Strings of 16 bytes, one by one; **in passes** | 22.7; **15** |
| Fetching a lexicon's strings ahead of their hashing | No gain: 15.0% of a host's profile before, and 14.2% after. Dropped |

With string ids a top took 1,090 µs where integers take 530. The making looks each string of a block up once.

## Not built

**Lowest first.** Buckets of losses would bound it, but on the ledger they prove nothing. By calculation, a year of `share` has 650 mean refunds in each of 16,384 buckets, and its twentieth-lowest merchant is at about -130.
In a whole cluster every merchant's sum is positive. It would serve only sums that are mostly negative, and it would have to run beside the contest. A top by a count is a top like any other.
