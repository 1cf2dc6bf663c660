# Waiting for memory

## The problem

A true host used 52-67% of its core at the peak, against a target of 40, and a call cost a host of [the fleet](first-full-size-run.md) 0.36 ms. The aim was to halve that for any traffic, so nothing might be kept for a window.
**That is missed.** These changes take about a sixth off the scan threads of `share`, and more while a partition's newest block is small. [The final timing](cost-of-0.9.md#the-release-against-080) has whole builds.

## Method

`share` with the handicaps of a true host, on a 32-core AMD EPYC virtual machine at a load of 40 to 160. Two builds ran at the same time on neighbouring cores, from hard-linked copies of one folder, since one build varied by a fifth from minute to minute.
Figures are µs of the scan threads for one call, from `perf record -e cpu-clock` over 3 to 20 s, in single runs. Differences under 5% are noise. Answers were checked only in the last pair: about 3,500 exactly for each build, and none was wrong.

## The roofline

| A load from 512 MiB, ns | Pages of 4 KiB | Huge pages |
|---|---|---|
| That waits for the one before | 530 | 306 |
| That waits for none | 44 | 17 |
| 2 KiB in a row | 565 | 306 |

So a cold core gets under 4 GB/s, and not the 10 that [we had assumed](cost-of-an-order.md#the-roofline). A top of merchants touched about 110 KB of records and 40 KB of rows, which is 40 µs however well it is fetched.
To run each subrequest twice in a row showed how much is misses: the second run of a trailing summary took 34 µs against 69, and that of a top 65 against 135. A window that lies anywhere adds about 40 reads of the page cache, at 3.4 µs.

Printing some plans told more than the profile had. Most of their rows were not at the window's edges.

## Each change by itself

| Change | Found by | Gain |
|---|---|---|
| A block of 513 to 4,096 rows that has a dead row keeps its sums. It was scanned whole, as one that "is merged within seconds" | Every trailing window read all 3,712 rows of the newest block, which lives for minutes and is the likeliest to be corrected | F read 2,600 rows in place of 7,200, and G 5,400 in place of 8,700. Summing F took 69 µs in place of 97. Nothing while the newest block is larger |
| Cuts, records and groups are looked up for all partitions together, a step at a time. Small blocks are read in groups like any other | On real hosts, searches and look-ups in the row cache headed the profile | The mix took 179 µs in place of 188. Planning F took 11 in place of 15, and fetching its groups took that much more |
| Tiny blocks between full ones join their stretch | A load had left six in one partition, of 1 to 306 rows, and each was a piece of every long window | Not timed. A piece costs about 2.5 µs |
| The buckets of stretches and crowns are rounded up to two bytes | They were most of a top's bytes | Not timed. By calculation a record of merchants has 2.5 KB in place of 4.5, and a leader's images shrink as much |
| A parked subrequest keeps what it read after its first miss, and runs again only when the missing bytes have come | Each try repeated all its reads | With 1.75 GB of page cache, where half of its reads went to the disk, I made 69 system calls to read in place of 101-111. Its CPU was 1,636 twice, against 1,722 and 1,616: **no gain shown here.** It stays for real hosts, whose system calls cost twice as much |
| A retry no longer counts as a second use of a record or a strip | Windows that lie anywhere put their records into the cache, and pushed out those in use | 6 µs of I's 630 before; not timed after |
| A thread keeps its buffer of chunks, and another change did the same for the emitted columns. Demand is counted in a hash table | Three large allocations for each subrequest | The allocator went from 10 µs to 5.5 in the mix, at twice the rate. Counting went from 2.7 to 1.0 |

| Before and after all of them, with a newest block of over 4,096 rows | F | G | H | I | The mix at 4,000 calls/s |
|---|---|---|---|---|---|
| b62ac1d2 | 91 | 191 | 378 | 639 | 161 |
| ad53f571, on the sums that b62ac1d2 had made | 75 | 159 | 275 | 635, with a tenth of them parked | 144 |

Rounding had a trap. A window that starts inside a stretch took the crown's record up to that stretch's end, less the stretch's own prefix. Once both are rounded up, that bound holds only if the crown was made from this very series.
A stretch that is made again may round otherwise. No test showed it; we found it by reading, and such a window now reads the stretch's last record. One payment of 16,384 times the bar would also raise every bucket of its stretch and crown, which costs time and no answer.

The parked attempts also hid a bug. One whose reads had missed could mark a top as having large sums, and the next then answered from sums without its ranks, so the call failed with `partials_differ`. Only a final verdict sets that mark now.

## What failed, and what was not built

| Idea | Outcome |
|---|---|
| Overlapping the misses would remove most of them | **Our main wrong guess.** The time moved into the prefetches, since each new page needs a nested walk of the page tables. It is bytes and pages that count |
| `[[unlikely]]` in `TH_TRY`, and a cold `fail()` | F 74 against 67, G 141 against 139, lists 69 against 76. No gain, so it was dropped |
| Huge pages for the heap (`MALLOC_CONF=thp:always`) | The mix 172 against 175, H 273 against 305 and the loop 25 against 29. They stay off for [the memory that they hide](background-work.md) |
| One piece for all of a partition's newest blocks, dead rows and memory table | To skip them altogether, with wrong answers, took F from 92 to 57, G from 166 to 108 and H from 359 to 288, in a build with the last four changes too. A joined piece would gain about half of that, for some 400 lines |
| Mapping the files | Reads are a sixth of the mix, and their time is the kernel's misses and the copy, not the system call. But a page that has left the cache would block the only worker, and a host's files do not fit |
| Keeping a window's sums, or those of a cut | It serves only traffic that comes back to the same times with the same filter |
| A profile-guided build | Not tried. It needs a profile in the repository, and would slow the paths that the profile lacks |

## What is left

| At 4,000 calls/s, µs a call | |
|---|---|
| Wide subrequests: plan 12, records and placed rows 19, other edges 18, reply 6, the rest 10 | 65 |
| Their second look at open buckets, which a large cluster seldom needs | 16 |
| Lists of keys, and scans for new thresholds | 29 |
| Reads of the page cache for all of those | 24 |
| The allocator and the functions | 10 |
| The loop | 16 |

- On three hosts, 36% of the tops ran twice, as single payments opened their buckets. That was with 30 M rows, and so with windows of up to a month.
- The edges of windows that lie anywhere need about 2.9 GB of page cache by calculation: 1.6 of columns, 1 of sums and 0.3 of key files. A real host has 2.5, so **those calls still read the disk.** Each such read cost the host about 55 µs of CPU here, much of it in the virtual disk and in freeing a page.
- On a file system that cannot read without waiting, such as tmpfs, every subrequest that reads a file is parked four times.
