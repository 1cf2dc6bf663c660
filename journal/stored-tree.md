# The stored tree

At b837c4a a host with its share of the ledger spent 552 µs on a call, needed 130 s after a restart, and lost its caches at each deploy and each change of its partitions.
It had two of them, [slices](slices.md) and [table copies](table-copies.md), each with its own families, log of changes, sorted pages, abridged tops and warming.
The aim was one structure, on disk, at 80 µs a call.

## What a slice is of

| Option | Verdict |
|---|---|
| A stretch of time, as before | It is valid only at a position of a journal, which ends with the process. Stored, it would have to name every block that overlaps it, and one block of corrections overlaps 120 days and changes all the time. Not built |
| Prefix sums over a partition's rows, as in the prototype | One late row or merge shifts every later prefix, and minimums and the bounds of tops do not subtract. Not built |
| **Rows of one immutable block, and groups of blocks** | The name says what it is of. Late rows, merges, expiry and restores need no code, a stale file is harmless, and an order on an old version is no special case |

Groups end where a block's checksum has enough zero bits, as in a skip list. Numbered groups would all change whenever a block expires or is merged. A block of
corrections stays outside the groups, or no window would contain its ancestors.

A calendar day is no longer whole slices, and has two edges in each partition like any window. In return no time zone is special, and the sum of a window that repeats is kept anyway.

## Tops

[Slices](slices.md#tops) rejected "each slice's own best keys and one ceiling", because "72 slices each contribute their largest single amount". That was wrong: the largest amounts are among
the listed keys, and the ceiling is the 257th sum. Under Zipf's law the ceilings add up to about an eighth of the twentieth total. So rosters, their eras and editions, buckets and seats all went, and a
slice needs nothing beside itself, which is what lets it be stored.

What a roster did give is that an absent key is known to be absent. Under a filter that passes one row in forty, a winner is missing from some blocks' lists, and one such block makes it inexact. Two rules mend that.
A new slice also lists the leaders of its family's largest recent slice, and a key that might win is looked up in just the blocks that do not list it.

Each key counts its entries. Before, a subtraction failed if it might have taken a key's last row, which in a sliding window it does all the time.

## Many small partitions

A visit to a partition costs 3 µs or more, so a host of 100 cannot add up its partitions' trees in the 100 µs that a table copy took. Something has to span partitions. It is now only
what is cheap to lose: the sums of recent windows, and sheets. A sheet that is sorted by a filtered column is sliced by position, like a block. So a threshold needs no cut, no band and no
family of its own, which is where [the last attempt](short-windows.md) lost: there 250 families each read their own window.

Dry runs went with the copies. They replayed a host's last orders over its next partitions, because a new set of partitions cost it a copy and all its small slices. It now costs only sheets and the sums of
windows, each of which is one odd window's work from the trees. We did not time a resize under load without them.

## What each step gained

The machine was shared, at a load of 70 on 32 cores, and every figure is one run. So they show proportions only.

### `share`

The host had one core, and the answers of these runs were not checked, but for the first two.

| | Warm-up | Offered | On time | µs a call on time | Rows read for a wide order |
|---|---|---|---|---|---|
| The old slices | 60 s, cold | 2,000 | 88% | 562 | |
| The tree, with leaves made where windows are cut | 45 s, cold | 2,000 | 8% | 5,807 | |
| Leaves made with their blocks; buckets for unlisted keys | 75 s, cold | 2,000 | 72% | 694 | |
| Cold orders wait for the builder; a faster index of integers | 60 s, from files | 4,000 | 59% | 408 | 20,000 |
| Blocks sorted apart after a load; edges from the shorter side of a leaf | 40 s, from files | 5,000 | 90% | 197 | 4,600 |
| The same | 60 s, cold | 2,000 | 87% | 474 | |

**The target of 80 µs is missed.** In the last profile, moving kept sums took 7% of the core. Windows that have none, which are class I and the first calls of class H, took 49%: reading files 10, decoding 7, finding the ends of their runs 5,
tallying and bounding rows 11, and adding slices 6. Such a window has eight edges of 4,000 rows, which lie packed in files. The prototype's 10 µs had all columns decoded in memory, and one sorted run for the whole host.

Making the 51 families takes about 22 s of CPU, but a host under load gives the builder only 43% of its core, so a cold start is no quicker than before. Their files take 780 MB, or 5.9 bytes a row, and 1.1 GB in memory.

### `recent`

These are the hosts' ms for one wide call in `order_bench`, over 8,000 calls. In brackets is the plain scan of a summary in the same run, which shows how busy the machine was.

| | 12 hosts | 300 hosts |
|---|---|---|
| Table copies and the old slices | 1.38 (21.4) | 13.1 (23.8) |
| The tree, as first written | 4.99 (30.0) | 29.3 (34.6) |
| Buckets for unlisted keys; leaders chosen against a sampled bar; finer sheets for short windows; an open window keeps its sum | 2.95 (26.6) | 19.7 (28.4) |
| A threshold's slice is made from that of a nearby one | 2.96 (30.5) | |
| Twice the steps; the run of one value has its own slice; the other index of integers | 2.72 (26.3) | |
| One value's wide sheets are cut by time | 2.71 (27.0) | |

The changes of one line were not timed apart. An open window's sum cut the rows of an unfiltered call from 135,000 to 50,000, finer sheets those of a threshold on 300 hosts from 2.2 M to 0.5 M, and nearby slices those on 12 hosts by a quarter.

**Wide orders of `recent` thus cost about 1.5 times what they did on 12 hosts, and 1.3 times on 300.** A threshold reads half as many rows there, but visits a dozen sheets, each with its own search, patch and slice, at some 7 µs each.
The profile is flat. On the 2,000 rows of the unit test a threshold reads 240, where bands read fewer than 200.

## What went wrong

- **A wrong answer, before it was on main.** Moving a kept sum asked the sheets for the rows in between, got some of them as slices, and dropped those. The random tests found it in their first seeds. The move now asserts that it gets only rows.
- **We counted on eight edges for a window, and there were twenty.** After a bulk load, a moment lies in two or three blocks of a partition. Without leaves, an odd window read a million rows.
- **We meant to make leaves only where windows were cut.** A host that spends 20 ms on each such window answers too few of them ever to get there: 8% of 2,000 calls/s were on time after 45 s. Leaves are now made
  and stored with their blocks, with half as many keys, which triples the slices.
- **Orders that made their own few slices starved the builder.** They took 60% of a cold core, each decoding its blocks for one family. While the builder is at work they now wait for it.
- **A late attempt rested its family,** as it did before, and under a cold start's load that sent years to plain scans, 45% of the core. Only a small table's families now rest for that.
- **Two chores of one family** were taken for two rungs of a ladder, and the second asked the first for a threshold that it did not have.

## What is left

- Long windows still need a family for each filter. One pass shares the decoding, the function and the hashing, but not the memory, so 500 filters do not fit.
- [Making slices](making-slices.md) has what became of their cost, their memory and their disk.
- The cost of wide orders in `recent` was mended later, by [flat sums](rosters.md).
- The simulator's service has no minimum or maximum, so only the unit tests require a subtraction that fails.
