# Batches, lists and slow disks on a host

## The problem

A wide call waits for the slowest of 300 hosts, which is mostly one that has lost part of its core or whose disk has turned slow. So a call should cost less when many are queued, and a slow read should hold up only the call that made it.
Beside that, `share` was to go from 140 µs a call to 70. This entry is about all of a host but the stored sums. **It takes a twentieth to a tenth off a host that keeps up, and up to a sixth off a full one. The fixed cost of a subrequest is nearly what it was.**

## Method

`share` with `history`, on a 32-core AMD EPYC virtual machine at a load of 50 to 140, where a call cost 1.3 to 1.8 times what it does on an idle one. Hosts on two cores differed by a tenth with the same build.
So two hosts shared **one** core, with the same calls, and waves of about 20. Figures are µs of the scan threads for a call, from the kernel's counts, in three runs of 5 s. One program ran on both sides, with a change switched off on one.
Answers were checked in separate runs, and none was wrong.

## The limit, and where the time went

| Measured here, cold | |
|---|---|
| A load that waits for the one before; in huge pages | 578 ns; 358 |
| 2 KiB from the page cache; from a mapping | 2.7 µs; 1.6 |
| A system call; the clock | 171 ns; 24 |

A list has one key and 750 rows here, in about a dozen files and blocks. If all its misses overlapped, four rounds of them, 6 KB and a small reply would take about 10 µs. It took 58.
At the start a call took 254 µs in a profile: 118 for stored sums, 41 for lists and new thresholds, 29 for 6 reads of the page cache, 32 on the loop, and 10 for 100 allocations. No function of ours had 2%.

## Each change by itself

| Change | Load | Without | With | |
|---|---|---|---|---|
| A principal's cheap calls run in batches, sorted by window and filter, or by key | the mix, 1,500 calls/s each | 133, 111, 121 | 128, 105, 119 | 4% |
| | the mix, with the core full | 96, 111, 91 | 86, 103, 87 | 7% |
| A key file's page is kept at its second use, if the scan wants only that page of the key | lists | 46, 48, 42 | 44, 45, 39 | 6%, and 1.1 reads fewer |
| A key's files and blocks are fetched ahead together | lists | 41, 40, 33 | 40, 38, 31 | 5% |
| A block's dead rows have a summary of 256 bytes, which a key's rows test first | lists, by the profile | 4.2 | 1.3 | 5% |
| jemalloc thins a thread's cache after 4 MiB in place of 64 KiB | the mix | 131, 113, 133 | 130, 106, 134 | within the noise. Its share of a profile fell from 6.3% to 4.2% |

Before windows were kept, all five together took the full core from 175 to 147, and lists from 58 to 53, in single pairs.

**The first batch was unfair.** All its calls took the turn of its first, so another principal's call that came meanwhile waited for up to 100 ms. Its calls now only trade places in their queue, and it goes on only while no other principal's call is due sooner.
It also let a call be passed that had nearly no time left. The figures above are of the first form.

## A slow disk

The host had 2.9 GB, so that it parked one wide subrequest in seven, as real ones did. A preloaded library then made every byte that missed the page cache come 50 ms late. These are runs of 12 s at 2,000 calls/s, one after another.

| | On time, % | p99, ms |
|---|---|---|
| Before | 94.6, 95.8, 96.5 | 723, 722, 732 |
| **All three changes** | 100, 99.99, 100 | 151, 145, 244 |
| All but this: a parking that the disk outlasts does not count, for 400 ms. After 7 ms an order had gone to one of two threads, where it waited for each further read in turn | 95.8, 95.7 | 712, 715 |
| All but this: up to four scans that wait for the disk count towards no limit. One had stopped its whole route for 20 ms, and two for as long as the disk took | 99.94, 99.96 | 342, 362 |
| All but this: after its first wait, a scan starts the disk on its next million rows. A day's scan had waited some sixteen times in a row | 99.95, 99.98 | 166, 160 |

The delay is pure latency. A disk that is short of bandwidth gains nothing: from an empty page cache at 3,000 reads a second, 85% and 83% were on time in the first 20 s before, and 81% and 85% after.

## What failed, and what was not built

| Idea | Outcome |
|---|---|
| Like calls in a row would cost half, as [a subrequest's second run](waiting-for-memory.md#the-roofline) had | **Our main wrong guess.** There are hundreds of kinds, so few neighbours are the same. In a trial on a full host, batches of 131 ms gained 8%, and of 33 ms 2% |
| Keeping a key's pages would spare a fifth of a list | The copy from cold memory is half of what the read was |
| Huge pages for a heap that is never purged | 2%, 4% and 7%, for 140 MB more. That memory comes out of a page cache that is too small already. Not kept |
| Mapping the files, with `mincore` to keep from blocking | It would save under half of a read, and the check has as many misses. Not built |
| One submission for all of an attempt's misses | Telling the virtual disk is a third of what starting a read costs. It needs `io_uring`. Not built |
| Doing without a memory holder for each subrequest and scan | They are one or two of a call's 100 allocations, or 0.2 µs by calculation. A call of one plan has no pin. Left alone |
| Remembering the 24 orders around a block's last cuts, in place of one gap | About 1% by the profile. Not built |
| Passing a subrequest's 850 bytes of settings by reference | Under 1% by the profile. Not built |

## What is left

Of 155 µs in the last profile, with kept windows:

| | µs a call | |
|---|---|---|
| Lists | about 20 | A dozen sources for each key, each with its own look-ups of sums and dead rows. Only fewer sources would halve that |
| New thresholds | about 15 | A top numbers every key of a day, at 8 ns a row. It would need watched keys without stored sums |
| 3.8 reads of the page cache | about 18 | Mostly windows that lie anywhere. An edge is one read for each column, and a top of accounts also reads its block's dictionary, of about 170 KB by calculation |
| The loop | 30 | Half is for subrequests, in some thirty cold steps of under 1.5 µs |
