# Short windows: pages, bands, and why the table copies stay

[Slices](slices.md) were meant to replace the [table copies](table-copies.md). For the `recent` mix on hosts of 100 partitions they lacked two things.
An edge cost 3 µs for each partition that it visited, and a threshold that never repeats had no family. Both are mended, but end to end slices
reached only 77% of dd4aff7's goodput, and 90% is required. So hosts of nine partitions or more still try a copy first.

## What was built

| Step | 12 hosts, ms a call | 300 hosts |
|---|---|---|
| Slices alone, as they were | 8.9 | 20.6 |
| Pages, bands, and patches that are read with the edges | 3.2 | 13.3 |
| Abridged sums without a branch (`partial/seating`), in steps of 8,192 rows; insides made from a neighbour | 1.8 | 9.9 |
| Insides at three levels; a cut only once it would have paid | 1.5 | 9.1 |
| Table copies | 1.06 | |

These are from `order_bench`, with 3 and 10 hosts played, at a load average of 40 to 80. Later rows are from longer runs, which favours them.
With all hosts played, side by side with dd4aff7's `order_bench`:

| | dd4aff7 | Slices alone |
|---|---|---|
| 12 hosts, ms a call | 1.53 | 1.71 |
| 300 hosts, ms a call | 15.4 | 14.7 |
| The hottest of 300, µs an order | 156 | 103 |
| 12 hosts, skews 0.5 and 0.8, ms a call (a scan takes about 20) | 2.3 | 37.7 |

Tops of merchants on 300 hosts took a further round in at most one call of 100, before and after.

- **Cuts are quantiles of the thresholds that were asked**, not of the data. That needs no sample, and the mean band is then one cut's share of the window
  whatever the data. A grid by significant bits was not built: by arithmetic it leaves bands of 13% for a score from 0 to 999.
- **The open edge is a page too**, with the log's newer rows beside it. Reading it from the log alone would have ended with the first row dated in the future.
- **The log has three lanes**, for rows in order, late rows and removed ones, so that an old slice looks at about 2% of the new rows.

## End to end

`recent` on `day`, 12 nodes on 32 cores, in turn, by `bench/run product --quick`. Each run starts from a restart, so the caches are cold. 00b939a is the commit
without copies, and 532ffe0 the last before it with both. 00b939a also has other changes since dd4aff7, which were not measured apart.

| | dd4aff7 | 00b939a |
|---|---|---|
| Goodput, calls/s | 7,207; 7,336; 8,724 | 1,834 (straight after the load); 5,608; 5,657 |
| p99 at 5,000 calls/s, ms | 43; 47; 32 | 273; 297; 164 |
| CPU a call at 5,000 calls/s, ms | 4.2; 4.2; 4.1 | 4.7; 4.8; 4.7 |

One more run, on a slower machine that 6,500 calls/s overloaded, was profiled. Orders from slices took 39% of the nodes' CPU, and lists of keys 7%. Making slices was
8% and resetting instances 9%. The slices had filled their 512 MiB within 45 s.

**The wrong guess was that `order_bench` predicts the cluster.** It measures after tens of thousands of calls, on one thread. Some 250 families each have to read
their window before they save anything, where a copy's partials build on one another from the first call.

**Weak skew is a second reason.** A family whose abridged top fails learns nothing from windows of less than 16 leaves, and adds up whole tallies of 300,000 keys,
which costs five times a scan. A host meets this only if it has many partitions and no copy. The run on flat data did not end in the time that we had.

8dcc6b6 tried to mend that by letting short windows learn, and scanning where whole tallies are nearly as large as their rows. It helped large hosts, which have copies anyway, and
cost the small ones that have none, so the next commit removed it. These are ms a call from `order_bench` without copies, one run each of 4,000 calls:

| Hosts; skews of accounts and merchants | A scan | Slices | With 8dcc6b6 |
|---|---|---|---|
| 12; 0.5 and 0.8 | 19 | 38 (the run above) | 8.2 |
| 300; 0.8 and 1.0 | 41 | 18 | 18 |
| 300; 0.5 and 0.8 | 43 to 55 | 25 | 40 |
| 300; flat | 51 | 24 | 47 |

## What would have to come before the copies go

- A rule for weakly skewed tops that suits both large and small hosts.
- Make a cut's slices from those of the next cut and one band, so that a new family is cheap.
- Drop insides that a newer one has replaced, and keep instances from growing while slices are made.
- Measure a failover under load: a host's small slices and pages all end when its partitions change.
