# What a top costs a host among many

A lone host has every row of its merchants, so its first reply always proves a top. [On 50 machines](year-on-fifty.md) a wide order cost a host 500 µs to 1 ms, and later rounds had not been counted.

## The method

Fifty one-core hosts with relays ran as processes on four cores. Each had its true rate of rows, but only 50 hours of them and one replica. Another run had 20 hosts and 180 hours.
A scratch build dumped each node's probes, and the CPU time of each order. The machine was busy, and each host got under 200 calls a second, so its caches were cold and all times are high. Each figure is one run.

## What we found

**About one top of merchants in seven made every host add up its whole tally:** 12% of those orders on 20 hosts, and about 15% on 50. Each took 1.5 ms for a day, and 3 for a week.

Under a rare filter, or over an hour, a single large amount lifts some small merchant near the winners. One host has that row. The coordinator asks the others for the key by name, and they hold only their leaders.
So each scanned the window again, to say that it has few rows of the key or none. It then threw the tally away, and the next call of that window did the same.

| On 20 hosts | Share of a host's CPU |
|---|---|
| Whole tallies for later rounds | 6%. It was 12% on `three-shares` at 5,000 calls/s |
| Second tries and whole tallies for a host's own proof, which among hosts needs a margin of a third | about 4% |
| Merging as a relay | 1% |

Nearly all were for windows of a day or less. Longer ones have too many rows for one amount to matter.
So tops across hosts were about a tenth of the fleet's cost, and **our guess that they were most of it was wrong.** A low rate explains more: moving a kept sum takes 110-150 µs at 100 orders a second, and 30-50 at 4,000.

## What each change gains

Class G alone on 50 hosts, at 80 calls/s for 22 s:

| | Questions to relays | Whole tallies | µs for each |
|---|---|---|---|
| Before, from the mix on 20 hosts | | | 1,460 for a day, 180 for an hour |
| A host keeps the whole tally, and moves it with the window | 1,929 | 7,157, of which 6,522 were moved | 130-150 if moved |
| Each window also has its own forecast, whose keys a host holds in its kept sum, even those that it lacks | 495 | 1,410, of which 926 were moved | 550 if moved, since the kept sum is then renewed too |

The last run's 60 answers that were checked in full were right. The hosts' CPU in all did not fall between the last two runs: it was 2.06 cores and 2.31, while tops of accounts, which nothing changed, rose by 19%.
What the second change surely saves is about 200 round trips through the relays, among 900 tops of merchants.

Forecasts had ignored the bounds of ranges, so the last hour, the last year and all thresholds shared one. That suits winners that are always the same, and fails for exactly the keys that cost rounds.
A forecast for each window would not have been enough: a host could not say that it *lacks* a key, only that it did not know.

## Not built

| Idea | Why not |
|---|---|
| Looking up only the named keys | No slice lists a small merchant, so it reads the same rows |
| Hints from a host for its own inexact keys, as relays give | It would spare some of the 4%, but a winner that is inexact on one host of fifty would then cost all of them a round |
| A forecast of the bar for a local top, so that a host without a winner reads no edges | The hosts of the busiest accounts have the winners, and they are the ones that bound a cluster |
