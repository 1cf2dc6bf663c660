# One copy of recent rows

## The problem

Stored sums belong to one replica, and to filters that repeat. The `recent` mix has neither: each of 12 hosts leads 100 partitions of 90,000 rows, and a third of its wide calls have a threshold that never comes again.
[With sums alone](stored-sums.md) classes B and D cost two to three times what the [sheets](rosters.md) of the slices did. Every local cluster has this shape, with 1,200 partitions on a few nodes.

## The roofline

At 6,000 calls/s each host gets 2,400 wide orders a second. Lists of keys and the loops take about half of 28 cores, which leaves an order some 400 µs. An hour is 380,000 rows on a host.

| Way | An order, by arithmetic |
|---|---|
| Visit 100 partitions | 300-700 µs before any row, and then 4 ms for a top under a new threshold |
| Scan one contiguous copy | 0.4-1 ms for a summary, and 2-3 ms for a top |
| Prefix sums over a copy, in parts that are sorted by the filtered column | 20 runs of 3 µs and 5,000 rows of 5 ns: about 90 µs |

## Options

| Option | Verdict |
|---|---|
| Keep a slimmed form of the sheets | They needed rosters, step sums, the slice store, totals and their own proof of tops. That is about 2,300 lines by a count of the files, and a second format of sums. Not built |
| Real blocks in memory, whose order column is the filtered one, read by the usual planner | It subtracts the rows beyond a cut. Under `amount >= x` those hold the minimum, so every summary would search for its peaks. Strings cannot be an order column either. Not built |
| Fixed cells of time that are made again after a change | Late rows hit every cell of the last hour 33 times a second. Not built |
| **Immutable layers that are merged as in a log-structured tree, with series in the format of stored sums** | Chosen. It shares cells, records, watched keys and sketches with stored sums, and the journal of changes with running tallies. Of the sheets, only the sorted columns stay |

| Choice | Why |
|---|---|
| Late rows have layers of their own | Otherwise 2% of its rows make a window cut every layer, which is up to ten runs in place of one |
| Removed rows are subtracted, and a tie with a minimum or maximum sends the order to the partitions | Marking them dead needs their place in seven sorted copies |
| Orders make what is lacking, about a layer's worth each, once it has been wanted 3 to 16 times | No background task, and a question that comes once costs nothing |
| A top of accounts gets more buckets than on the menu | Those are sized for one partition, and the copy pools a hundred |
| A top with under 131,072 matching rows in the cluster is summed whole | Single payments would open its buckets, and the plan would run twice |

These were chosen on paper and built together. **None was switched off to time it alone.**

## Figures

`order_bench 4000 2400` plays 12 hosts on one core of an AMD EPYC virtual machine, at a load of 160. It is one run, and about 400 answers were compared with a scan's.

| ms a call, over all hosts: scan; copy | No filter | Amount | Risk | Country |
|---|---|---|---|---|
| B, summary | 23.4; 0.86 | 20.3; 2.04 | 22.4; 2.15 | 23.1; 1.23 |
| C, top of accounts | 65.9; 1.15 | 44.6; 3.15 | 44.5; 4.09 | 23.5; 3.72 |
| D, top of merchants | 54.2; 0.99 | 33.2; 2.94 | 56.0; 3.09 | 19.4; 3.89 |

The mean is 1.80 ms, or 150 µs an order, against the estimate of 90. An order with a threshold reads 4,000 to 10,000 rows.

A first run had 1.54 ms at a load of 60, and by mistake the replies of level 2. Those need whole tallies for later rounds, which added 7 ms to a top of merchants by country. With sketches they add 0.14.

8646e1e2 with slices and 5c0a324c ran in turn on an otherwise idle machine of that kind with 32 cores. Each run checked over 4,300 answers, and none was wrong.

```sh
bench/run product --size day --mix recent --quick --start 6000 --warmup 15 --seconds 8 --dir D
```

| | Goodput, held for 8 s | CPU a call, µs | p99 at that rate, ms | Memory, GiB |
|---|---|---|---|---|
| Slices | 7,135; 7,135; 7,135 | 3,285; 3,412; 3,440 | 165; 174; 250 | 21.0; 24.2; 24.6 |
| The copy | 7,781; 7,713; 8,485 | 3,013; 3,147; 2,973 | 210; 269; 658 | 12.5; 14.3; 14.1 |

The search goes in steps of 9%. Other changes lie between the two commits, so the gain is not the copy's alone. It does show that nothing was lost.

## What is left

- A filtered order costs three times an unfiltered one. Its rows at the cuts are the likely cause, but no profile was taken.
- A window that starts over 2.6 million rows ago visits every partition. Slices kept the sum of such a window if it repeated. That loss was not measured.
- A host with fewer than 16 partitions has no copy, so a new threshold is a scan there. The limit was not tuned.
