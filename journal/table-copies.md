# Table copies: cached partials for calls with a filter

With [cached partials](avoiding-work.md) alone, the half of wide calls that carry a random threshold still scanned everything, and even a
hit paid 3 µs for each of 1,200 partitions. Figures are from `order_bench` on a shared Zen 5 machine: the hosts' CPU for one call, in ms.
The machine's load moved them by up to 40%, so only those of one table compare.

| Before | No filter | Amount | Risk | Country |
|---|---|---|---|---|
| B | 3.7 | 6.4 | 7.6 | 4.4 |
| C | 6.9 | 9.6 | 11.5 | 7.7 |
| D | 9.7 | 14.8 | 13.4 | 6.4 |

The mean was 7.0, against 10.4 with no cache. A threshold selects 2.3 M rows on average, and at the [best cost of a row](partials.md) that is
4 ms for B and 8 for D. So no faster scan could give a large factor: most rows had to stay away from the function.

## Options

| Option | Result |
|---|---|
| Shared scans | Built (8c3e4e1) and removed: slower at every size of wave. See below |
| Partials for a threshold too, read from the partitions | Not built. The rows between two thresholds lie all over the window, so it would still filter all of it, which a call by country shows to cost 4.3 ms |
| A fixed grid of partials | Not built. By arithmetic, 512 on a grid leave 3.3% of an hour's rows and 512 at random 5.5%, but a grid must know the distribution, and pays to fill it |
| A host-wide copy, with each order's partial as the next base | **Built and kept** |

## Shared scans

The first order of a wave to reach a partition found its rows in the union of the windows, and the others read from that list. One variant
also laid the columns side by side. All windows ended at the present, which favours sharing. Each order still had its own instance; running guests in step would have needed a stack switch at every chunk.

| Orders a wave | Apart | Side by side | Apart | In place |
|---|---|---|---|---|
| 2 | 10.3 | 17.9 | 12.1 | 16.6 |
| 4 | 9.4 | 14.4 | 10.0 | 12.8 |
| 8 | 8.3 | 11.1 | 8.6 | 10.1 |
| 16 | 9.0 | 11.5 | 9.9 | 11.0 |
| 32 | 9.0 | 9.9 | 9.1 | 10.3 |

The row cache is decoded already, and orders that run one after another find its rows in the CPU's cache without any help. What sharing adds is a
wider window and more columns.

## The copy

Rows only ever join it at the end, of one lane if they came in order and of another if late. So "the rows since" is two counters, and nothing is ever sorted
again by time. A page that is often filtered by a column gets a twin sorted by it, and the rows between two thresholds are then one run a page.
A copy may be newer than an order's own versions, never older, which is all that the fence asks.

Two things used to end a table's history in a steady workload: its 1,024th late row, and each expiry. With 100 partitions behind one copy that would
have come about twice a minute. Late rows now roll over in two tables, and an expiry concerns only the orders that it removes.

## Tops

A host's tally of merchants has some 70,000 keys, and adding to it cost more than the rows did. An abridged top holds some hundreds of
keys exactly, and the positive values of all others by hash bucket. That bound depends only on the rows, not on how many partials it has passed through,
where a single cut-off would grow at each step. A host seldom can prove its own top 20 accounts with it, but the coordinator need only prove the 20 of all hosts.
The guest lists its rows and tallies nothing, since each is looked up once on the host.

| Step | Mean | No cache |
|---|---|---|
| First version (ad744b1) | 4.0 | 14.5 |
| With the three changes below (a0301ef), jemalloc as in the product, and 3 of the 12 hosts played | 1.4 | 10.5 |

- **One long list.** A first order listed all its 380,000 rows, 6 MB, and chose leaders from them. Any sample of 25,000 finds the same
  keys, so orders now run in steps of that size.
- **7 ns a row** went to the look-up among the leaders, with hot keys. It is now two loops, so that no load waits for a store whose address came from another load.
- **Pages of one size.** Small ones cost five misses a visit, and a large open one is wide and unsorted. Open pages now have 2,048 rows, and sealed ones merge up to 32,768.

**A wrong guess: that a sample is enough.** With account skew 0.5 and merchant skew 0.8, a cluster showed little or no gain for tops. There many winners are single large amounts, which a sample
misses, and the family soon rested. It now remembers the leaders of each order that had to run again, and takes four times the buckets if that is not enough.

| Skews of accounts and merchants | No cache | With | Later rounds of a C call by risk |
|---|---|---|---|
| 0.8 and 1.0 | 14.4 | 2.0 | 0.04 |
| 0.5 and 0.8 | 15.1 | 2.4 | 2.6 |
| 0 and 0 | 14.0 | 6.0 | 9.2 |

With no skew, a top of merchants needs every key, so its family rests and costs what it did.

## When leaders move

A copy was at first of exactly one set of partitions. In a rolling restart every stop and every return then sent several hosts back to full scans at once, and 21% of calls missed at 70% of the goodput. An order now
reads the largest copy that has only partitions of its own, and scans the others beside it. The copy and its partials stay warm for the return. The others' leading accounts are listed beside
the copy's leaders: at first they went into the buckets, and after a kill only half of a host's orders stayed on its copy. A host that loses a
partition still starts afresh: its partials contain that partition's rows.

## Bugs

AddressSanitizer found that an abridged tally's name was read from a destroyed object. Names of up to 15 characters hid it.

At first every guest was asked to list its rows, since an older one takes that depth as "keep all". It then put each key through its index of leaders, and a top of
accounts cost 22 ms on a cluster where it had cost 16 before table copies. The manifest now says whether a stage can list, and others tally each step: 8.7 ms against 15.4.

## What did not help

Keeping a partial only if it saves over 1,024 rows, to shorten the search on hosts of four partitions: 10.2 against 9.4 ms for 300 hosts.

## Where it stands

| ms a call | 12 hosts: no cache | With | 300 hosts: no cache | Without copies | With | The hottest of 300, µs an order: without copies, with |
|---|---|---|---|---|---|---|
| B | 11.1 | 0.5 | 12.6 | 8.7 | 4.8 | 44, 20 |
| B by amount | 8.5 | 1.6 | 11.0 | 10.2 | 7.2 | 81, 32 |
| B by risk | 9.6 | 1.6 | 11.2 | 10.8 | 7.2 | 81, 33 |
| B by country | 5.8 | 0.7 | 9.0 | 8.4 | 5.8 | 47, 25 |
| C | 20.9 | 1.3 | 39.4 | 25.8 | 8.1 | 126, 42 |
| C by amount | 15.0 | 4.9 | 30.3 | 33.1 | 16.5 | 257, 121 |
| C by risk | 14.8 | 5.0 | 33.9 | 34.4 | 20.0 | 263, 128 |
| C by country | 8.4 | 2.6 | 16.0 | 19.6 | 7.5 | 114, 47 |
| D | 36.8 | 1.6 | 66.5 | 31.3 | 14.9 | 191, 54 |
| D by amount | 22.3 | 5.5 | 36.0 | 44.7 | 20.0 | 335, 180 |
| D by risk | 24.0 | 5.7 | 51.0 | 43.1 | 20.6 | 331, 183 |
| D by country | 8.5 | 2.4 | 11.9 | 17.3 | 8.1 | 96, 46 |
| Mean | 16.0 | 1.9 | 26.4 | 19.9 | 9.6 | 127, 54 |

That is at 800 and 4,000 wide calls a second, with three hosts played and the rest scaled from them, at a load average near 70. The function gets
180,000 rows a call on 12 hosts. At 2 to 4 ns each the floor is about 0.5 ms, so the measured cost is still about four times that.

## A second pass at the cost of an order

The aim was half the CPU. It fell by about 30% on 12 hosts and 25% on 300, and we stopped there: no function then took over a fifth of a profile.
These are means of two runs of `order_bench` each, in turn on one core, at 1,600 and 4,000 wide calls a second with 3 and 10 hosts played. The bench now passes forecasts on, as a
coordinator does. Only the first ledger was used while tuning.

| Skews, seed | 12 hosts, ms a call: before, after | Hottest, µs an order | 300 hosts, ms a call | Hottest, µs an order |
|---|---|---|---|---|
| 0.8 and 1.0, 1 | 1.01, 0.70 | 93, 64 | 7.1, 5.2 | 42, 30 |
| 0.5 and 0.8, 7731 | 1.86, 1.35 | 300, 220 | 7.8, 6.2 | 31, 25 |
| 0.9 and 1.2, 90417 | 0.92, 0.66 | 95, 67 | 5.6, 4.5 | 46, 35 |
| 0 and 0, 5 (one shorter run) | 6.3, 5.6 | 743, 602 | 9.9, 7.3 | 42, 30 |

On real nodes of one core with the same rows and orders, scan threads now take 40% of the CPU. The rest is the loop, the log and stored results.

**The cache was short of bytes, not of entries.** Allowing 2,048 entries a family changed nothing, and a count showed 260 to 510 in use. Large tallies filled the 64 MiB in two to four seconds,
and eviction by age took the summaries' partials, of 1 KiB, with them. An entry's merit is now the rows that it had to read, over its size and its idle time. Leaders
hold their buckets in 16 bits, rounded up, and a list of leading keys that partials share counts once. On 12 hosts the rows of a filtered call fell from 325,000 to 190,000 for B and from 445,000 to
260,000 for tops. On 300 hosts B stayed near 205,000: more entries are also older, and lack more new rows.

| Also kept | Why |
|---|---|
| Entries in order of their first time, searched from the box's | A walk through all 512 was 3% of a small host's time |
| Sums written from the encoded base (`partial/tally_sum`) | The old way encoded and parsed the patch twice, which was a fifth of a small host's time |
| Ranking by counting into classes | Ranking by comparisons took a quarter of the scan thread on a cluster of three hosts |
| Leaders serve until they have seen 24 times the rows that they were chosen from, not 6 | Fresh starts were a third of the rows of C on the hottest of 300 hosts: 90 µs an order became 59, with no more later rounds |

| Tried and dropped | Result |
|---|---|
| Keeping a partial only if it read over 3/4 of its family's usual rows, and a short search (f5cea2c, "Cut the cost of adding to a cached partial and of ranking it") | 535,000 rows for a filtered C call on 300 hosts, against 364,000 before. The search stopped at the first base that fitted, however poor its threshold |
| A B-tree of entries | Three entries a node, so a search missed the CPU's cache at every third |
| Looking rows up among the leaders with AVX-512 gathers | 34% of the profile against 19% |
| A mask, not a list, from the sieve of keys | 10.6% against 8.2% |
| Ranking only as many keys as the forecast asks for | 3% of class D, within the noise |

Not built: a grid of partials filled in one pass, and subtracting from the nearest partial. By arithmetic each would halve a filtered top's rows again, but only sums can be subtracted, and
the function gets only 700 rows an order on a small host.

## Replaces and deletes

One replace a second on each host made wide calls four times as dear, and ten a second took the whole gain.

| Option | Outcome |
|---|---|
| Keep the removed rows, and subtract them | Not built. Minimums and sketches cannot be subtracted from, and the apply thread would decode every column of each row |
| **Note only the orders of the removed rows** | The copy knows each row's partition, in one more byte. It marks that partition's rows at those orders as removed, in a new page, and reads what is left there as late rows. A partial ends if its range contains such an order |

Rows keep their places, so "the rows since" stays two counters. A copy ends once rewriting pages has cost eight whole rewrites more than it has saved, and the host then waits ever longer for the next.

| Replaces a second on each of 12 hosts, ms a call | 1 | 10 | 200 | 5,000 |
|---|---|---|---|---|
| Before, of newest rows | 3.7 | 9.4 | 8.3 | 8.8 |
| After, of newest rows (the bench of 945cc7e, "Let a table copy and unaffected partials outlive replaces and deletes") | 0.87 | 0.87 | 2.4 | 4.6 |
| After, of any row in the last four hours | 0.97 | 2.2 | 6.3 | 8.9 |

No cache costs 8 to 10 ms there. We guessed that older rows cost more because their large pages are sorted again, and removed the rows from the sorted forms too
("Carry a page's sorted forms over a removal"). That gave 0.97, 2.3, 6.4 and 8.6, so it was taken out. The likelier cause is that an older row lies in more of the partials.

## What is left

- A filtered call still gives the function about a tenth of its rows.
- A removal ends every partial whose range contains its order, also those whose filter the row did not pass.
- On 300 hosts an order has 15,000 rows. Its tally of merchants stays whole there, as a bound would be too loose, and adding to it is the largest cost.
