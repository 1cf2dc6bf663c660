# What 0.9.0 costs

## Staging and the new contract of sources

Every write now looks at its table's stage, mirror and closure, and every call at whether its tables are being swapped. Services are built with a check of `size_t`.
So 305858cc and 5ba39e2b ran in turn, three times each, on an otherwise idle 32-core AMD EPYC virtual machine:

```sh
bench/run product --size hour --mix MIX --rate 2000 --warmup 10 --seconds 15
```

Every call was on time, and none of the 21,000 to 24,000 answers that each run checked was wrong. A cell has the three runs in order. During the first run of 305858cc the machine's host was busy.

| Mix | Commit | p50, ms | p99, ms | Writes' p99, ms | Hosts' CPU a call, µs | Hosts' memory, MiB |
|---|---|---|---|---|---|---|
| `recent` | 305858cc | 19.6, 20.7, 19.4 | 87.4, 34.0, 33.7 | 15.9, 14.9, 14.3 | 6,264; 6,518; 5,870 | 5,942; 5,982; 5,973 |
| | 5ba39e2b | 20.7, 20.5, 20.1 | 38.4, 36.6, 35.3 | 15.1, 16.1, 14.7 | 6,453; 6,490; 6,253 | 5,837; 5,286; 5,390 |
| `history` | 305858cc | 21.1, 20.8, 20.8 | 45.9, 43.5, 50.7 | 18.4, 16.9, 18.1 | 7,116; 7,061; 7,031 | 4,939; 5,157; 4,866 |
| | 5ba39e2b | 20.5, 20.5, 20.8 | 38.8, 42.0, 39.9 | 17.4, 16.4, 16.7 | 6,700; 6,950; 6,874 | 5,544; 5,216; 5,234 |

The median of CPU is 3% higher for `recent` and 3% lower for `history`. Each run draws its own calls, and those of `history` matched 6% fewer rows in the runs of 5ba39e2b, so neither is a gain or a cost.

The goodput and larger ledgers were not timed. Nor was a later change to the check of `size_t`, which adds 30 KB to the risk service. [postgres-copies.md](postgres-copies.md) has the follower's times.

## The new admission on a rack

bc7b3eea and 5158dfca ran in turn, three times each, on the same kind of machine. Both were driven by the scripts and the driver of 5158dfca. Two racks ran side by side, on 16 cores each and one disk:

```sh
bench/scenarios --size rack --build BUILD --dir COPY --cpus CORES --base-port PORT --menu-seed 7 --warmup 20 --seconds 0 --goodput 4000 --only SCENARIOS
```

One ran `3x` and `10x_new_keys`, and the other `analysts`, `bulk_load` and `3x_crowd`. Each run began on a fresh copy of a folder that its own build had loaded and warmed. Answers were checked, and none was wrong in the scenarios below.
**`10x_new_keys` and `3x_crowd` have no comparison.** Our limit of 175 s for a command cut them off in every run of both builds.

The goodput was assumed, and too low. So `3x`, at 12,000 calls/s, was about twice what the rack answers. During the last run of 5158dfca the machine's host was busy.

| Scenario | Figure | bc7b3eea | 5158dfca |
|---|---|---|---|
| `3x` | held, % of 4,000 calls/s | 166, 166, 150 | 157, 145, 137 |
| | the worst second, % | 126, 111, 81 | 108, 91, 104 |
| | normal after, s | 0.3, 0.6, 0.6 | 1.0, 1.0, 1.2 |
| | attempts a second | 13,193; 13,516; 13,442 | 25,495; 26,604; 27,415 |
| | refused as overloaded | 79,805; 80,446; 89,932 | 68,198; 72,691; 72,872 |
| | late | 34; 418; 86 | 17,842; 21,158; 25,135 |
| | failed at the deadline | 74; 184; 393 | 0; 0; 0 |
| | writes' p99, ms | 20, 19, 20 | 20, 20, 31 |
| `bulk_load` | on time, % | 74.1, 74.5, 63.0 | 95.2, 92.4, 81.4 |
| | p99, ms | 977; 789; 780 | 1,061; 1,117; 1,321 |
| | writes' p99, ms | 187, 187, 208 | 166, 194, 210 |
| | bodies of 100,000 rows loaded | 633, 607, 558 | 690, 584, 549 |
| `analysts` | on time, % | 100, 100, 100 | 100, 100, 100 |
| | p99, ms | 66, 56, 56 | 50, 53, 59 |
| | queries answered | 61, 56, 52 | 101, 91, 86 |

In every storm the other principal had all its calls on time, all 150 health checks passed, no write was refused and no election was held.

**A plain storm got worse.** The median of what held is 13% lower, and a tenth or more of the storm's calls are answered after their 800 ms. Attempts doubled, probably because a refusal is now held and the client repeats a silent call after 400 ms.
We did not establish why the calls are late. The storms that [the new admission](one-admission.md) was made for are the two that were cut off.

**Beside a load, fewer calls miss, but the target of 99.9% is not met.** On both builds the calls were disturbed for all of the load's 20 s. The shares are those of a run of about 35 s.

### The two storms that were cut off

Each then ran once on 5a535d59 alone, side by side, on a newly loaded rack with 35 s of warm-up. The goodput was again given as 4,000. No checked answer was wrong, all 150 health checks passed and no election was held.

| Storm | Held; the worst second | Normal after | Attempts a second | Refused; late; other misses | Another principal on time | Writes |
|---|---|---|---|---|---|---|
| `10x_new_keys` | 179%; 134% | 0.5 s | 40,088 | 493,295; 451; 351 | 100% | p99 38 ms, 3 refusals |
| `3x_crowd` | 94%; **68%** | 1.1 s | 30,303 | 97,365; 25,929; 0 | **98.9%** | p99 42 ms |

The crowd misses the targets of 70% in every second and 99.9% for another principal, although the assumed goodput is too low.

## Slices and stored sums on a true host

```sh
bench/true-host --dir D --only peak idle --warmup 90 --seconds 45 --idle-seconds 5 --menu-seed 7
```

5a535d59 ran with its defaults, which are slices, and with `--up=--set=stored_sums_percent=100`. They ran in turn, three times each, on the same kind of machine and at 2,000 calls/s. All caps held.
The second and third runs of slices had 60 s of warm-up. All used one folder, which bc7b3eea had loaded. A start at 0 removes the stored sums, so each of their runs began from none.

**bc7b3eea was not measured.** The disk had no room for a copy of the folder, and that build may not read what the later one writes. So this does not show what the work between them costs the default path.

Each run checked about 4,300 answers exactly and 8,500 by bounds, and none was wrong. A range is over the three hosts. A host can have 80% of its core.

| Path | Run | On time | p50, p99, p99.9, ms | Core, % | Reads/s | Process, MiB | Bytes a row | Core in the 5 s without calls, % |
|---|---|---|---|---|---|---|---|---|
| Slices | 1 | all 89,356 | 27, 79, 121 | 78-79 | 501-828 | 1,338-1,468 | 24.6 | 55-77 |
| | 2 | all 89,311 | 28, 96, 147 | 79 | 606-776 | 1,491-1,534 | 25.7 | 77-78 |
| | 3 | all 89,975 | 27, 62, 91 | 78-79 | 750-916 | 1,562-1,634 | 27.3 | 77 |
| Stored sums | 1 | all 89,870 | 34, 108, 153 | 78-79 | 795-1,135 | 515-563 | 27.0 | 73-76 |
| | 2 | all 90,097 | 34, 115, 173 | 64-65 | 1,424-1,588 | 563-621 | 30.5 | 12 |
| | 3 | all 89,806 | 47, 358, 483 | 67-70 | 1,334-1,429 | 569-604 | 32.1 | 12-14 |

Stored sums take under half the memory, and have the worse latency in every run. Neither path meets the target of 40% of the core.

In four runs the hosts stayed busy without calls, so their share of the core includes background work. We think that slices or sums were still being made, but took no profile. These short runs do not show a steady state.
The second and third commands of stored sums took 55 s longer than the first. We did not see where, and the hosts may have made sums in that time. So these runs do not time a cold start either.

### An earlier run

70b5ddb6, from before the new admission, also ran on one folder, with 90 s of warm-up and 45 s at 2,000 calls/s. Each run of stored sums began from none. About 4,200 answers a run were checked exactly, and none was wrong.

| Path | On time, % | p99, ms | Core, % | Reads/s | Process, GB |
|---|---|---|---|---|---|
| Slices | 99.849, 100, 100 | 315, 88, 112 | 77 (still cold), 62-65, 60-65 | 1,030-1,760 | 1.5-1.9 |
| Stored sums | 93.655, 95.777, 98.164 | 711, 739, 562 | 77-79 | 1,860-2,240 | 1.4-1.7 |

Since then stored sums have stopped missing calls. Slices took 60-65% of the core once warm, and 78-79% in all three later runs, with half the reads. The two commits did not run side by side, and we did not establish the cause.

## Stored sums alone on a true host

8646e1e2 with its default, slices, and 0e9b2d41 with stored sums ran in turn, three times each, on an otherwise idle machine of the same kind. The scripts and the driver were those of 0e9b2d41.

```sh
bench/true-host --dir D --build BUILD --only cold peak --cold-seconds 130 --seconds 45 --menu-seed SEED
```

All used one folder, which 8646e1e2 had loaded, and the three pairs had the seeds 7, 8 and 9. Every run began without slices, sums or key files. Between its two parts, calls paused while answers were checked, and then ran untimed for 10 s.
All caps held. Each part checked 3,666 to 4,310 answers exactly and about 3,000 to 9,200 by bounds, and none was wrong. A range is over the three hosts.

| From nothing | Run | On time after, s | On time in each 30 s, % | Derived files after 130 s, MiB | Writes' p99, ms |
|---|---|---|---|---|---|
| Slices | 1 | 60 | 26, 65, 100, 100 | 2,206-2,413 | 17 |
| | 2 | 70 | 48, 58, 93, 100 | 1,795-2,128 | 18 |
| | 3 | 60 | 40, 62, 100, 100 | 1,823-2,121 | 23 |
| Stored sums | 1 | 62 | 33, 70, 99, 100 | 3,239-3,721 | 19 |
| | 2 | 76 | 35, 52, 88, 100 | 2,714-3,306 | 64 |
| | 3 | 65 | 39, 64, 96, 100 | 2,968-3,628 | 45 |

Those times count from the first call, which came 7 to 20 s after the hosts' start.

| At 2,000 calls/s | Run | On time | p50, p99, p99.9, ms | Core, % | Reads/s | Process, MiB | Bytes a row |
|---|---|---|---|---|---|---|---|
| Slices | 1 | all 89,765 | 29, 80, 118 | 77-78 | 1,213-1,725 | 1,715-1,780 | 27.1 |
| | 2 | all 90,168 | 38, 313, 445 | 78-79 | 959-1,667 | 1,828-1,860 | 26.5 |
| | 3 | all 90,098 | 32, 130, 193 | 78 | 1,323-2,001 | 1,856-1,906 | 26.1 |
| Stored sums | 1 | all 89,888 | 27, 121, 183 | 52-54 | 305-540 | 760-776 | 29.1 |
| | 2 | all 90,180 | 27, 65, 93 | 52-64 | 471-901 | 735-757 | 29.0 |
| | 3 | all 89,942 | 30, 87, 124 | 56-67 | 448-705 | 760-784 | 28.7 |

**Stored sums take less of the core, a third of the reads and two fifths of the memory. They still miss the target of 40% of the core.** They take about 2.5 bytes a row more, and writes were slower in two of their cold starts.
The ranges of latency and of the cold start overlap, so neither shows a gain. Other changes lie between the two commits.

The derived files of both were still growing after 130 s, so the shares of the core may include their making. Slices took all that a host can have, and [once warm](#an-earlier-run) an earlier build of them took 60-65%. So this does not compare steady states.

The last run of stored sums went on at higher rates, for 20 s each after 3 s untimed. No checked answer was wrong.

| Calls/s | On time | Late; refused | p50, p99, ms | Core, % | Reads/s |
|---|---|---|---|---|---|
| 3,000 | 99.80% of 59,968, with all misses in one second | 120; 0 | 51, 498 | 67-71 | 391-624 |
| 4,000 | 79.6% of 79,960 | 7,184; 9,148 | 271, 1,226 | 72-78 | 290-565 |

`kill_host` was to follow, but our time limit ended that run, so it has no result. The script marks a run that is ended so as void. The figures above are of its parts that had finished and been checked.
**Not measured:** any fault, the goodput, slices above 2,000 calls/s, a host without calls, a restart with its sums, and any run longer than a few minutes.

## The release against 0.8.0

305858cc and d26c26a6 ran in turn, three times each, on an otherwise idle 32-core AMD EPYC virtual machine with AVX2. The scripts and the driver were those of d26c26a6.
0.8.0 loaded new ledgers (seeds 758556094 and 584956265), and d26c26a6 got a hard-linked copy and finished the upgrade. Each kept its derived files from run to run, and began each run with an empty page cache.
`true-host` and `share` ran at the same time, on their own cores and one disk. A run had 50 s at 2,000 calls/s (40 for `share`), 30 s that were timed (15), and then 12 s at each higher rate, until under 80% were on time or its time was up.
Each rate checked 3,066 to 4,300 answers exactly, and none was wrong. All caps held.

Two things went wrong with the set-up. 0.8.0 did not get the untimed minute in which `true-host` was to make its slices, so its first run began without them. And the disk had only 10, 4 and under 1 GiB free as the runs of d26c26a6 began, against 30 or more for 0.8.0.
Files had just been copied onto it. We do not know what that cost; the bytes a row show that no sums were removed.

| `true-host` | Run | On time at 2,000 | p99, ms | Core, % | Reads/s | Process, MiB | At 3,000 | At 4,000 | At 5,000 |
|---|---|---|---|---|---|---|---|---|---|
| 0.8.0 | 1 | 96.7% | 614 | 77-78 | 357-1,202 | 1,278-1,409 | 49% | | |
| | 2 | 100% | 271 | 65-73 | 1,503-2,088 | 1,549-1,821 | 91% | 79.95% | |
| | 3 | 100% | 92 | 66-70 | 1,061-1,446 | 1,637-1,681 | 97.5% | 80.5% | 67% |
| d26c26a6 | 1 | 100% | 120 | 43-44 | 444-1,940 | 643-684 | **42%** | | |
| | 2 | 100% | 71 | 38-43 | 332-782 | 645-686 | 100% | 100% | no time |
| | 3 | 100% | 263 | 18-64 | 53-2,325 | 567-693 | 90% | **39%** | |

**At the peak a host takes three fifths of the core that it did, and two fifths of the memory. Above the peak it was far better once and worse twice.** In the good run each host kept its four leaders, and had 57-66% of its core at 4,000 calls/s.
In the bad ones the hosts ended their rates with 2, 4 and 6 leaders, or 6, 5 and 1. Those with five or more read 1,900 to 2,950 times a second and used at most 64% of their core.
So we think that a host which waited for its disk [lent](lending.md) a leader to one that had none of its pages and no more room for them. We did not run it without lending.

| `share` | Run | On time at 2,000 | Core at 2,000; 6,000, % | At 6,000 | At 7,500 | At 9,000 | At 10,000 | Process, MiB |
|---|---|---|---|---|---|---|---|---|
| 0.8.0 | 1 | 89% | 43; 75 | 100% | 99.6% | 100% | 100% | 1,097-1,245 |
| | 2 | 100% | 47; 73 | 100% | 100% | 100% | 95% | 1,093-1,241 |
| | 3 | 100% | 45; 79 | 100% | 100% | 100% | 96% | 1,104-1,257 |
| d26c26a6 | 1 | 100% | 48; 83 | 100% | 86% | 83% | no time | 548-572 |
| | 2 | 100% | 51; 83 | 100% | 100% | 94% | 75% | 560-600 |
| | 3 | 100% | 53; 88 | 100% | 97% | 77% | | 601-612 |

**On `share`, 0.8.0 is faster: it held 9,000 calls/s, and stored sums 6,000.** All of its slices fit there, and calendar windows keep their zone, so nearly every window is one that it has kept.

**Not measured:** a cold start, for which no time was left, the goodput, any run longer than four minutes, and d26c26a6 on `true-host` at 5,000 calls/s.
