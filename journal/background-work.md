# Background work, memory and wake-ups of a host

A wide call waits for the slowest host, so nothing may run ahead of a call. Figures are of `bench/true-host --size share` with
`stored_sums_percent=100`: one core of which a fifth is taken, 4 GiB, and 3,000 reads a second. The machine was shared, at a load of 30 to 60 on
32 cores, so variants ran in turn, and counts say more than times. Answers were checked only in the first run.

## 1. One budget

**The problem.** Each kind of work had a pace of its own, and none looked at the calls but the making of sums. Key files that calls had asked for, the
scrubs and merges ran at niceness 5, ahead of scans at 10. RocksDB's threads took the niceness of whoever started them, which was the loop's 0.
An earlier trial on hosts with handicaps had traced spells of 1 to 4 s to key files: with `storage` at 15, its misses fell from 11,197 to 0.

**The rule** (`base/background.h`). There is room unless calls have a task for every core, or a read has waited 20 ms. Without room, each cost is
followed by a rest thirty times as long, which all background work keeps. Cost is CPU plus reads, both from `getrusage`. Short steps ask before they
start. Key files and RocksDB's compactions give way every few milliseconds. Key files that calls need pass the budget, but at niceness 15.

| Option | Why not |
|---|---|
| Niceness 19 or `SCHED_IDLE` for all of it | It limits no reads, and cannot be taken back without privileges. Beside other programs such a thread gets 1.5% or 0.3% of a core, while a purge waits for its lock |
| A pool whose steps are admitted | A key file or a compaction is one step of seconds, and RocksDB has its own threads |
| Pausing inside every read of a background thread | Some reads hold locks that calls need |
| Charging the time on the clock | On a busy machine that is mostly waiting for the core, and the rests would grow with it |
| Lifting the budget during purges, stalls and urgent key files | Each waiter would have to know. One rule covers them: a piece of work waits 10 s at most in all |
| Counting `apply` as calls | A write that RocksDB stalls would hold back the compaction that it waits for |

With all key files removed, the other files in the page cache, and 1,500 calls/s for 40 s:

| | Missed of 60,000, in three runs | Seconds with a miss | Write p99 |
|---|---|---|---|
| Before | 4,724, 1,505, 7,909 | 18, 2, 12 | 50, 17, 956 ms |
| The budget, and the heap of section 2 | 0, 0, 15,671 | 0, 0, 26 | 14, 22, 384 ms |

The first run before had a build beside it. In the third pair both hosts missed calls at under 40% of their core, and their writes were slow too. The machine's load
was 250 just after it. So two pairs of three show a gain, most of it in the first seconds, and so probably from the lower priority of urgent key files.
The pacing of RocksDB was tested, but not timed: this host compacts no results.

Not under the budget: checkpoints, snapshots, the merges of a bulk load, and sums that calls lack. A survey of watched keys asks only before it starts.

## 2. Huge pages

The kernel keeps a whole huge page when jemalloc gives back a part, until memory is short. That is in neither the RSS nor the page cache. It shows as the control
group's usage less its cache, RSS and kernel memory.

| Heap | Lost after 20, 60, 100, 140 and 180 s | In huge pages |
|---|---|---|
| `thp:always` | 8, 24, 64, 82 and 95 MiB, still rising. Older hosts had 0.5 to 1 GB | 30 to 134 of about 430 MiB |
| `thp:never` | 0 in each of ten runs of 35 to 50 s, where the other had 25 and 43 | none |

So purges had left few huge pages to gain from. Earlier entries put that gain at 1 to 3% ([transport](transport.md)), which this machine's noise hides.

## 3. A cold page cache

The first comparisons of the budget showed no difference, and about 2,500 reads a second of 8 KiB each. The host was waiting for the disk's count of reads,
with two thirds of its page cache empty. A random window reads a few KiB of six columns at two edges of four partitions.

Now the first read in each 64 KiB asks for all of them (`os/disk/first_reads.h`). From a restart without a page cache, at 1,500 calls/s for 45 s:

| | Seconds with a miss | Missed calls | Reads a second |
|---|---|---|---|
| Only what is needed | 33, 42 | 18,575, 20,593 | 2,959, 3,003 |
| First reads of 64 KiB | 14, 14; without the change of section 4, 18, 15 | 7,816, 8,810; 9,544, 6,934 | 1,435 to 1,499 |

The rig does not cap bytes. It read 2.6 GB, so a disk of 125 MB/s would need 21 s. Two designs were dropped on paper. Widening after a miss takes three reads,
since `RWF_NOWAIT` has already started the small one. Widening every miss needs a system call before every hit, and churns a cache that is too small.

With the host held to 2,500 MiB, so that its files do not fit, in one run each, from 40 to 65 s after the start:

| | Missed of 37,500 | Reads a second | Process | Page cache |
|---|---|---|---|---|
| Only what is needed | 906 | 2,588 | 463 MiB | 1,722 MiB, still filling |
| First reads | 359 | 1,579 | 466 | 2,055 |
| First reads, and a row cache of 128 MiB | 0 | 1,481 | 231 | 2,291 |

Whether the two differ after many minutes was not measured.

**The row cache** held 330 MiB on `share`, and a host with three times the replicas was a process of 1.5 GB. A third of that cache cost no CPU (58% of the core, against 62%). So at
`stored_sums_percent=100` its default is 384 MiB of 4 GiB. That host was not run again.

## 4. Wake-ups of the loop

At the peak the loop took 7 to 9% of the core, and half of that was switching threads. It woke 800 to 1,400 times a second, for about 100 messages received.
Its nap ended with any other turn, so the next result woke it again, and each parked order had a timer of its own. Now a nap lasts until a time, which on a
lone core is 8 ms, as is the wait for a second scan thread. A parking counts from the attempt. The three were measured only together, warm, at 1,500 calls/s:

| | Wake-ups a second | The loop, of the core | Of the host's CPU |
|---|---|---|---|
| Before | 668, 748 | 4.3%, 4.8% | 8.9%, 8.2% |
| After | 452, 470 | 3.8%, 3.9% | 8.0%, 7.0% |

## 5. What is left

- **Without calls** a host of `share` took 13%. In a profile over half was key files that no call needed yet, which end. The rest was the loop 2.6%, the log 2%, the scrub 1.2% and applying 1%.
  Three hosts with 12 replicas each, the true rate of writes and a ledger of only 3 M rows took 5 to 7%. So Raft and small writes were left alone.
- **At the peak** 84% of the host is scans. Lists of keys, though 40% of the calls, are a tenth of the host. The largest item is `preadv2` from the page cache: 18 for each call, and 17% of the host.
  Mapping the files would spare the look-ups and copies, but a bad sector would then be a signal. Not tried.
- A wrong guess: sums seemed to be made again at each restart because of a new edition of watched keys. The benchmark had started the nodes for a second with the path off.
