# Windows that have no kept sum

After [the work on edges](edges.md), `history` on `share` held 6,772 calls/s at 123 µs, against a target of 10,000 at 80. Windows without a kept sum are 6-7% of the calls, and took half of the core.
The aim was 300 µs for each. **It was not reached: a summary takes about 600 µs here, and a top 900-1,200.**

The figures are from a virtual Intel Xeon at 2.4 GHz, which other work kept at a load of 25-120 on 32 cores. One build varied by 10% from minute to minute, and the machine grew quieter after the first profile.
So a gain is the change in that part's own samples of a `perf` profile, from one run each, in µs for each call of the mix.

## The old build against the new

**Class I became 27% cheaper, and the mix only about 5%.** Profiles that were taken one after the other had suggested a quarter for the mix, but most of that was the machine, and a higher rate.
What cancels the noise is to run both hosts at once on the same core, each on its own copy of the ledger. We found that too late to tune by it. They then empty each other's caches, so all costs are high.

| The host's µs a call | bf2fd4cd | New |
|---|---|---|
| At once, class I at 330 calls/s each | 1,658, 1,630, 1,600 | 1,185, 1,191, 1,208 |
| At once, the mix at 2,000 each | 216, 211, 237, 234, 217 | 206, 204, 200, 222, 208 |
| The same, before families had grains and groups were even | 224, 207, 195, 211 | 213, 198, 190, 205 |
| In turn, likewise, at 3,500 and checked | 172, 184, 191 | 179, 182, 162 |

In the third row's profiles, fresh windows fell from 79 to 71: their slices from 16.5 to 14, their planning from 20 to 17, and their reading from 29.5 to 26.5. Tallying their rows rose from 20.5 to 22.5.
Where the single gains below differ from these, trust these. In class I alone the old build probably also made more sheets than it does in the mix.

## The roofline

| Measured alone on that machine | |
|---|---|
| A miss of all caches, in small pages; in huge ones | 259 ns; 150 |
| `pread` of 10 KB from the page cache, in small pages; in large folios; a copy from a mapping | 3.7 µs; 2.4; 1.3 |
| `pread` of 1.5 KB | 1.6 µs |
| 4 KB from anywhere in memory, fetched ahead | 0.9 µs |
| Adding a value and a count to a cell, under Zipf's law; one lane of a gather | 1.5 ns; 0.5 |

A long window has eight cuts, 35,000 rows and 75 slices. Its 30 reads then take 90 µs, and checking and decoding 50. A top's rows take 100 µs more, and the misses and bytes of its slices 170.
**So this design's limit on this machine is about 300 µs for a summary and 450 for a top.** The 170 of the earlier entry counted bandwidth, and no misses.

We logged the CPU time of every order, and fitted the medians. This is at the end of the work, for a window without a filter and for one with.

| | Fixed, µs | For a row, ns | For a slice, µs |
|---|---|---|---|
| Summary | 166; 225 | 7.9; 4.1 | 3.0; 3.3 |
| Top of merchants | 274; 278 | 12.1; 5.0 | 5.3; 7.0 |
| Top of accounts | 426; 312 | 16.5; 6.0 | 5.4; 8.3 |

Rows and slices cost about the same, so the size of a leaf is at its optimum. **Our wrong guess, twice, was that the rows were most of it.**
Class I's 1,364 µs had also been measured at three times the rate that the host could answer, and divided by the calls on time.

## What helped

| Change | By itself |
|---|---|
| A `Shortlist` adds the gains of all slices' keys in buckets, and only the keys of the 85 fullest are added up. Filtered families gain most, as their slices are whole, with up to 2,048 keys | Adding slices fell from 13.5 to 7.3-9.6, and cutting the sum from about 2 to 1 |
| A `Spill` sums the first key of each slot itself, and looks at the other rows again only for the fullest slots. It needs no slices, so it also serves short windows and new thresholds | Tallying rows stayed at 13. A short top fell from 1,550-1,660 µs to 860-1,250, but a short summary, which nothing had changed, fell by 29% too. Side by side it is no gain for the mix |
| Long windows of a large table ask for no sheets. That replaced the higher threshold of wishes there | Side by side, the process had 90-120 MiB less after two minutes. At 1,900 MiB the old one had waited for the disk at its edges |
| A minimum or maximum that several slices hold survives the subtraction of a tie | Summaries that were added up twice fell from one in eleven to too few to list: 1 |
| A cell's sum and count are added as one vector | 1.6-2.3 ns a row to 1.1-1.6, in a loop by itself |
| The heads of frames are read from one word | 1.2-1.8 to 0.9-1.0 |
| Under a rare filter, only the rows that pass are decoded and looked up in the dictionary | Decoding fell from 5.4 to 4.4 |
| A kept sum lists 128 keys, not 256 | Moving a top fell from 64-71 µs to 53-68 |
| The store fetches a window's entries in stages | Finding them fell from 2.6 to about 2 |
| The small blocks of a large table stay decoded. A recent window has a dozen, mostly of corrections | Not told from the noise |
| A block's order column is read whole at its 16th cut | With stored maps nothing else read it. Two minutes after a cold start, cuts took 6.6 in place of 3.5, and waited for the disk. Not timed again from cold |

## What did not

| Tried | Result |
|---|---|
| **Quarters of leaves** for the families with a tenth of all orders, made where windows are cut. The code is in the commit "Overlap the misses of a window's slices, and quarter popular leaves" | Their edges fell from 36,000 rows to 16,000, for 11 more slices, which by the fit saves 150-180 µs. But after 330,000 calls those windows cost 1,550-1,760 µs in place of 1,150-1,330, and after 700,000 more they had only drawn level. They also filled the store. Removed |
| Shortlisting before the edges' keys are known | A key with one large value in an edge was never exact, and 7% of the tops ended in whole tallies. Rows now come first, and a second try adds up all keys |
| 42 keys for each partition of a local top | One in eight needed a second try, against one in 27 with 85 |
| Huge pages for all of the heap, by `MADV_COLLAPSE` on a running host. The allocator's purges had left a third | 138-156 µs became 132-138, for 125 MB more. The kernel does the same by itself, at 100 MB a minute. Not built |
| Fetching ahead into the second cache only | The same for 4 KB, and a third slower for 64 KB |
| Spreading the scrub's rewrites among its checks | Withdrawn untimed: corrections dirty a partition's old blocks about as fast as that would clean them |

## Not built

| Idea | Why not |
|---|---|
| A matrix of prefix sums for each block's leaders, in place of leaves | By the fit it saves 220 µs of a summary and 380 of a long top, or 11 for each call. But one floor for any run of a block proves no top under 250,000 rows, and rare filters would lose their whole leaves. It was [built later](ladders.md), beside the leaves |
| Mapped files | 5 µs. A cold run would fault page by page, files are closed every ten seconds, and mapped pages count as the process's memory |
| Compiling by a profile | Half of the time is cold code without loops. But the profile would be a generated file that every change outdates. [A later trial](ladders.md#what-did-not-help) gained 2-7% |

## Where the time is

At 9,000 calls/s and a load of 45, the host answered 8,780 at 110 µs. With `perf` beside it:

| Part | Share of the core |
|---|---|
| Windows without a kept sum, their guests included. A sixth of this is for new thresholds, which scan a day | 50% |
| Kept sums, and the answers of all sliced orders | 19% |
| Lists of keys | 11% |
| The loop | 9% |
| The scrub, the builder and the files | 6% |

**The scrub is the largest disturbance.** While it purges a partition it rewrites a block a second, and each needs 51 new slices. Orders make them one family at a time, and that and the merge take about a tenth of the core.
A rewritten block could take over the slices of its `Origin`, but only if they had been patched for all its dead rows before those went.

### One merchant

Class J took 170-182 µs at 4,500 calls/s, and was not changed. A call reads 11.6 pages of 4 KB from key files.

| Part | µs |
|---|---|
| Reading, checking and opening pages | 57 |
| Looking up kept sums and dead rows | 23 |
| The newest and the small blocks | 13 |
| Copying, the guest and adding up | 30 |
| The loop | 16 |

Two thirds of a page's cost do not depend on its size, so smaller pages would not help. Files of 64 blocks would save about a third of the pages.
