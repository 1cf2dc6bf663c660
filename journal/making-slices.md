# Making and storing slices

A host may warm up for 60 s, and needed 120. A deploy that changed `row` missed 18% of the calls, and a restart with another menu of filters was two or three times worse than 0.6.0.
On 50 machines the host of the hot partition was not warm after 15 minutes, and followed partitions filled every store.

All figures are single runs on `share`, on an Intel Xeon virtual machine that other work kept at a load of 70 to 360. It was about half as fast as the machine of [the stored tree](stored-tree.md), so they show proportions only.

## The pass

51 families over 133 M rows are 17 filters for each of three functions, and 470,000 slices. The filters form chains, which together hold 1.9 times the rows.

| Step | Least cost, ns for each row of the table | Share of the new pass |
|---|---|---|
| Read and decode six columns; apply 17 filters | 4 | 8% |
| Copy each band's rows for each function | 6 | 14% |
| The guests | 3 | 6% |
| Number the keys of two tops | 9 | 11% |
| Add to the sums of blocks and of leaves | 8 | 14% |
| Choose and write the leaders | 6 | 9% |
| The summary's tallies | 4 | 7% |
| Groups, the store, the files | 8 | 25% |

That is about 6 s on a quiet core, by estimate. **The new pass takes 17 to 21 s of this machine's CPU, files included.** The old one had half of the core for 60 s here, and had not finished.

| Change | Why | By itself |
|---|---|---|
| A filter is a bitmap over the block, for all functions | Each function tested each band's two bounds again, page by page | feeding the guests fell from 35% of the pass to 22% |
| Chains are found by comparing bitmaps | The ladders of thresholds needed opposite bounds, and rules for nulls and NaNs. Bitmaps also chain filters on two columns | 60 lines fewer; not timed |
| A top's emits are recorded with a number for each key of the block | Each leaf of each chain had a new hash table | not timed apart from the next |
| Leaders are chosen by bisection over vectors of floats, without merit | 275,000 cuts | 5 µs for a leaf on this machine |
| A block's slice is cut from its own tally | As a sum of leaves it had eight floors, and doubts | by calculation the floor falls from 0.3 to 0.12 of the twentieth total |
| No leaves until a question repeats | A new filter paid for slices that nobody would use | a quarter of the memory |

### What failed or was not built

- **We thought that cutting was most of the cost,** from a comment that gave it 50 µs. The profile gave it a sixth.
- **Keeping the list of present keys out of the adding loop,** so that no store's address depends on a load, as in `IntegerIndex`: 14.2% of the pass against 14.1%. The loop waits for the second cache. It was taken out again.
- **One run of the guest for all filters** needs each emit's row, which the compiled loop would have to note. It would save about a sixth.
- **Sorting a leaf's rows into cells of all filters** gives 224 cells of 73 rows, and single rows for 500 filters.

## Who goes first

Families arrive over some seconds, the rare ones last, and each newcomer caught up at once at a third of the cost of a full pass. Now it rides along from where the others are, for the longest window of any, and the late ones catch up together.
A cold start at 6,000 calls/s still took 1,769 passes over 1,020 blocks, where a start from known recipes takes 1,182. We did not count them before the change.

The builder was one queue beside each route's calls, and got half of the core. It now weighs one queue for every four repeated families that it serves, within its principal's share.

A first question's slices were made at the priority of cheap calls, so a principal who asked new filters without pause took half of the host: 59% of the usual calls were on time. As dear work it left 100% in a run of 15 s. An earlier run of that build had 48%, while the host was
still reading its files after a start and other work saturated the disk.

## Memory as a cache of the files

The slices of one share take 1.1 GB, and the store has 1.3. A deploy needs twice that, an old menu as much again, and the host of a hot partition holds 22 shares.

| Option | Verdict |
|---|---|
| Smaller slices, with a roster of keys for all | A third at most, and a slice would need more than itself. Not built |
| No leaves for filtered families | Edges of 32,000 rows in place of 4,000, in half of all calls. Not built |
| The builder writes through to the files | Its version may be older than a purge, and a scan thread would wait for the disk. Not built |
| Leaves on the disk, blocks and groups in memory | Built first. Blocks take 270 MB a share, since a rare filter's are whole, which is too much for 22 |
| **Blocks and leaves on the disk, saved within 300 ms and on trial until used** | Groups take 50 MB a share. A deploy that changes `row` missed no call in the 30 s of it that the run covered |

A restart would have read 17,000 records one by one, to add up again the groups that corrections had changed. So the crown repeats the blocks from the oldest with a dead row. 99.9% were on time from 9.5 s after a start.
1.4 s of that is the election. The rest is not profiled, but the first edge in a block reads whole columns to make their maps, which is 1.5 GB for all.

Equal shares of memory alone would have halved the usual principal's. What protects it from a stream of new questions is the trial, and the shares only decide between principals who both repeat theirs.

Saving after each pass first looked at every block of every family, and took 15% of a host with 256 of them and 10% of one that made a new filter's slices, which are never saved. It now gets the names of the new blocks. That was not timed again.

## Groups by time

Groups followed the order of arrival, and left out any block that began before its two predecessors. After a load by three clients that was most of a hot partition's 3,223 blocks, so each window and each turn of the builder visited them one by one: a third of that host's CPU.
Blocks are now grouped by their first orders, and only one that is eight times as wide as its neighbours stays outside. A unit test shows it on shuffled blocks. It was not run on many machines again.

## Where that leaves a host

On an otherwise idle machine, `share` now [holds 6,772 calls/s](edges.md#the-goodput) after 60 s from no slices, with the gains of the edges in it. That run lacked the dear turns and the cheaper saves.

A new filter costs 7 to 17 ns a row here, against targets of 2.3 and 5.3. Its profile is flat: reading and decoding 29%, numbering keys 16%, adding 9%, copying the rows that pass 9%, the guest 8%. Reading and decoding alone take 3 ns,
so the summary's target needs a pass that adds up packed frames without a guest between.

## What is left

- **`hot-share` is not warm after 60 s, nor after 140.** Its pass has 2.75 times the rows, its blocks do not fit the page cache, so that each late family reads them from the disk again, and it writes 2.4 GB. We did not profile it.
  [The causes](hot-partition.md) turned out to be others.
- Flat keys need whole tallies, for which nothing here helps. String keys take the new pass, but were not timed.
- **500 filters do not fit.** 57% of 2,000 calls/s were on time in the first 70 s. Cells of all bands would be as large as one slice for each threshold, since the bands are the menu's 400 thresholds. Fewer bands need the rows of one band for the whole window, so a copy sorted by each filtered column. Groups alone for 1,000 tops take 1.5 GB.
- A block that the scrub rewrites has its slices made again. That is a third of a pass in an hour, or 0.2% of a core, so it stays.
- A correction changes a block and three groups above it. Subtracting it from the highest group alone would spare followers and restarts the blocks.
