# Whole tallies that follow their windows

## The problem

A ranking by a rate, the lowest sums, movers, the top of each country and a `TallyVia` need every key of a host ([rankings.md](rankings.md)). A warm call copied that tally twice, checked it three times
and passed over it four times: 31 to 55 ms where DuckDB took 131 to 524. The top of each country passed the default caps. And the slices of such a family are nearly as large as its rows.

All figures but those [of an idle machine](#on-an-idle-machine) are from a machine with a load of 90 to 150 on 32 cores, where a miss of the CPU's cache costs several times the usual. Each is one run.

## The roofline

| Work | Least | Why |
|---|---|---|
| A warm call | about 0.3 ms a host | Some hundred rows have moved, and the contest names a few thousand keys, each one miss of the cache |
| A first call by merchant | 5 ns a row | An integer key into arrays of 3 MB |
| A first call by country and merchant | about 20 ns a row | Two or three misses in a table of two million keys, which overlap |

## Options

| Option | Outcome |
|---|---|
| One mutable hash table for each window | Not built. A call reads the tally for four rounds while later calls move it, so it needs versions |
| **An immutable base, and a patch with the keys that changed** | Calls share the base. A call copies only the patch |
| Slices with a floor for each group | Not built. In a small country the 20th merchant has one or two rows in a block, so it is absent from a fifth of them, and thus in doubt. Nearly every first call would read its window twice |
| Tally the first N keys and bound the others in buckets | Not built. The largest single amount among millions is above a small country's bar, so it needs named exceptions and a contest that knows doubt |
| Raise the default caps | No. But `keys` and `partial_bytes` guard the network and the reducer, which such a tally never reaches. Like a local top's, it is now bounded by `memory_bytes` alone |

A base is joined with its patch once the keys that were copied in patches come to its own size. That needs no tuning, and costs at most twice the best schedule.
The index of a base takes six bytes a key, and is made at its first move, so a question that is asked once does not pay for it.

## What each change gained

`bench/questions`, warm, in ms. Only the first change lies between these two runs.

| | `category` | `bottom` | `movers` | `rate` | `per-country` |
|---|---|---|---|---|---|
| Before | 50 | 31 | 55 | 32 | 43 |
| Base and patch, with each base's labels and groups remembered | 9.6 | 15 | 11 | 23 | 17 |

Single calls over 30 days of `rack`, in ms of CPU on an ordinary host and on the one with the busiest account. The figures include the nodes' other work.

| | By country, first call | By country, warm | Lowest sums, first call | Lowest sums, warm |
|---|---|---|---|---|
| Base and patch. The base is from a plain run, or from slices on the busy host | 2,200-4,000; 7,600 | 26-60 | 400-620; 840 | 5-9 |
| The base is from one scan into one tally | 1,500-2,300; 8,700 | 24-54 | 150-260; 790 | |
| A shortlist of 256 keys for each group | | 3.1-3.7 | | 2.0 |

The scan did nothing for the busy host's first call. Its gain there is that the family no longer becomes a standing one. Before, every replica made its slices, and they filled the store's 1,280 MiB and pushed out the
base that had just been made. The scan also applies the cap on CPU to a few blocks at a time, where a plain run of the busiest partition would pass it.

## On an idle machine

One run each of 465e4bbc on 16 cores of an AMD EPYC, whose other 16 ran another cluster. The old version was not run there.

`bench/questions` on four cores, with three nodes and the default caps. Times are in ms, and every answer equalled DuckDB's. The output had no line for the last route, `drill`, and the run had a time limit.

| Route | Cold | Warm | DuckDB | DuckDB / warm |
|---|---|---|---|---|
| `mcc` | 27 | 3.1 | 16 | 5.1 |
| `series` | 38 | 4.5 | 352 | 78 |
| `category` | 204 | 4.7 | 118 | 25 |
| `usd` | 67 | 4.3 | 129 | 30 |
| `top` | 65 | 3.1 | 97 | 31 |
| `bottom` | 80 | 4.2 | 85 | 20 |
| `movers` | 69 | 4.7 | 51 | 11 |
| `rate` | 93 | 10.2 | 86 | 8.5 |
| `per-country` | 176 | 5.7 | 123 | 22 |
| `cards` | 658 | 443 | 229 | 0.5 |
| `velocity` | 146 | 3.3 | 35 | 10 |

Eight of the eleven are ten times as fast as DuckDB when warm, and four are no slower when cold.

`bench/run product --size rack --mix desk --variant risky-merchants` under the default caps, for 30 s after a warm-up of 60 s. No checked answer was wrong.

| Offered | On time | K: p50 | Hosts' cores, of 6 |
|---|---|---|---|
| 2,000 calls/s of `history`, 20 of K and one of L | 75.8% of all, 71.7% of K, 40.6% of L | 118 ms | 5.3 |
| 20 calls/s of K alone, after a restart | 87.3% | 12 ms | 2.6 |

**The aim, all on time, is missed by far.** Warm calls of K alone should take about 0.4 cores. So we think that the hosts were still making first tallies, of which there are some 270, but we took no profile.
Nor did we run `history` alone there, so its own misses cannot be told from those that K causes.

## What went wrong

- **A wrong answer, for twenty minutes on the main branch.** A key has gone when its count of entries is zero. A window that filters an indexed column ran as an order by index, which replays kept sums, each as one entry.
  The counts were too low, and one delete made a merchant with 39 rows vanish. A model that read the change found it. The differential test had not, because its windows never filtered an indexed column. When they did, it found [another](differential.md#windows-with-filters-of-their-own).
- **A hang.** The old sums of windows never asked the change log about an empty window, and the new ones did. With crossed bounds its search ran past the end of a map, holding the timeline's lock. Two seeds of the differential test stopped at it.
- We expected the slices to be the cheap way to a base. For up to some ten million rows a partition they cost more than they save.

## What is missed

[first-scans.md](first-scans.md) has later work on the first and the last of these.

- **A first call by country takes 180 ns a row or more,** nine times the roofline, and so seconds for a month. The function builds each tuple as bytes (a third of the time), and the host hashes and compares those (two fifths).
  An import that takes the parts of a key, a dictionary's code and an integer, would let the host number pairs of integers. Until then each new filter on a long window makes a few such calls late.
- The busy host of `rack` has about three million pairs, which is close to what the default `memory_bytes` holds.
- A new base is indexed on an ordinary worker, which takes 50 to 100 ms for two million keys.
- A tally is scanned again if its window changed and it was not asked for during the five minutes that the change log lasts, and when its host gains or loses a partition.
- **Distinct counts still read every row.** Of a call's CPU, gathering and numbering strings takes 35%, the function 25%, and adding up and merging 20%. No one of those gives the factor of three that twice DuckDB's speed needs.
  Running `key` again only for the keys whose rows moved would. It needs the old versions of those rows, and it is a loss for a key that has a large part of all rows and changes in every call.
