# The speed of 0.10.0 against 0.9.0

13bb2623 is 0.9.0. Both later commits are from shortly before the release.

## A true host and a rack: 13bb2623 and df733a0c

They ran in turn, three times each, on an otherwise idle 32-core AMD EPYC virtual machine with 128 GiB. The scripts and the driver are the same in both commits.
Each build loaded new ledgers of its own (**with different random seeds**), made sums for 105 s untimed (the rack for about 35 s), and kept its folders from run to run. Each run began with an empty page cache.
`true-host` and `rack` ran at the same time, on their own cores and one disk.

```sh
bench/true-host --dir T --only --ledger='--rows 245000000'
bench/true-host --dir T --only peak --warmup 50 --seconds 30 --menu-seed 11 --cpus 0-13
bench/scenarios --size rack --dir R --only 3x kill_host rolling --goodput 6000 --warmup 20 --seconds 0 --menu-seed 11 --cpus 14-31 --base-port 8300
```

For 4,000 calls/s, a small wrapper ran the part `peak` again on the same running hosts: 10 s untimed, then 20 s.

**The true host had 245 M rows of its 400 M, since the disk had 75 GB free.** It read far less than the full size did (444-1,940 a second), and 13bb2623 took 29-34% of the core here against 38-44% there. **So this compares the builds, and does not show that the targets are met at full size.** Free disk fell from 10 to 4 GB over the runs.

All caps held. Each rate checked 2,946 to 3,461 answers exactly and 2,817 to 5,930 by bounds. Each run of the rack checked about 12,600 exactly and 31,000 by bounds. **None was wrong.** A range is over the three hosts.

| At 2,000 calls/s | Run | On time | p50, p99, p99.9, ms | Core, % | Reads/s | Process, MiB | Writes' p99, ms | Bytes a row |
|---|---|---|---|---|---|---|---|---|
| 13bb2623 | 1 | all 59,753 | 25, 68, 75 | 32-34 | 112-136 | 556-611 | 97 | 31.9 |
| | 2 | all 60,199 | 25, 68, 80 | 29-32 | 69-109 | 544-569 | 98 | 32.4 |
| | 3 | all 60,073 | 29, 72, 81 | 30-33 | 67-210 | 576-595 | 101 | 32.4 |
| df733a0c | 1 | all 60,159 | 23, 50, 69 | 25-27 | 117-144 | 712-744 | **154** | 32.8 |
| | 2 | all 59,925 | 25, 54, 74 | 24-26 | 132-1,152 | 749-786 | **154** | 32.9 |
| | 3 | all 60,161 | 23, 53, 70 | 23 | 79-164 | 711-770 | **153** | 33.0 |

| At 4,000 calls/s | Run | On time | p50, p99, p99.9, ms | Core, % | Reads/s | Process, MiB | Writes' p99, ms | Leaders at the end |
|---|---|---|---|---|---|---|---|---|
| 13bb2623 | 1 | all 80,496 | 35, 80, 97 | 52-54 | 59-274 | 568-606 | 106 | 4, 4, 4 |
| | 2 | all 80,023 | 39, 97, 140 | 55-61 | 66-103 | 585-655 | 109 | 4, 4, 4 |
| | 3 | all 80,505 | 41, 137, 204 | 58-63 | 77-139 | 603-626 | 133 | 4, 4, 4 |
| df733a0c | 1 | all 79,975 | 30, 100, 140 | 37-40 | 95-110 | 768-806 | 164 | 4, 4, 4 |
| | 2 | all 79,915 | 39, 112, 160 | 26-65 | 157-1,048 | 766-854 | 157 | **5, 1, 6** |
| | 3 | all 80,138 | 29, 71, 102 | 39-44 | 136-306 | 775-849 | 158 | 4, 4, 4 |

**A host takes about a fifth less of its core at the peak, and three tenths less at 4,000. Its writes' p99 is half as long again at the peak, and its process is about 170 MiB larger.** In one run a host gave up three of its four leaders, and no call missed.

| `rack` at 2,000 calls/s | Run | `kill_host`: missed | p99; longest, ms | `rolling`: missed | p99; longest, ms |
|---|---|---|---|---|---|
| 13bb2623 | 1 | 0 of 45,667 | 118; 196 | 0 of 92,443 | 129; 278 |
| | 2 | 0 of 47,953 | 145; 240 | 0 of 92,106 | 116; 214 |
| | 3 | 0 of 45,638 | 63; 160 | 0 of 88,197 | 200; 431 |
| df733a0c | 1 | 0 of 46,330 | 47; 169 | 0 of 92,350 | 67; 243 |
| | 2 | 0 of 45,646 | 51; 207 | 0 of 87,920 | 69; 225 |
| | 3 | 0 of 46,492 | 49; 171 | 0 of 93,624 | 54; 195 |

**Neither build missed a call.** The earlier 247 and 3,958 were with `--handicaps` and on a tmpfs. This rack had no handicaps and lay on a disk, so the difference from them is no gain of the new code.

| `3x`: 18,000 calls/s for 15 s | Run | Held, of 6,000 | Worst second | Late | Past the deadline or without a leader | Normal after, s | Writes' p99, ms; refused |
|---|---|---|---|---|---|---|---|
| 13bb2623 | 1 | 90% | 66% | 16,918 | 0 | 1.2 | 30; 1 |
| | 2 | 78% | 62% | 17,134 | 0 | 1.2 | 46; 2 |
| | 3 | 90% | 57% | 18,974 | 0 | 1.2 | 46; 0 |
| df733a0c | 1 | 131% | 70% | 23,611 | 100 | 1.1 | 51; 0 |
| | 2 | 127% | **55%** | 26,729 | 26 | 1.0 | 75; 2 |
| | 3 | 109% | **41%** | 21,954 | 64 | 0.8 | 59; 3 |

The goodput of 6,000 was assumed for both builds, not searched for. The new build's own is probably higher, which would lower its shares. **It answers more in a storm, but its worst second misses the target of 70% in two runs of three.** In all runs another principal had 100.0% on time, all 150 health checks passed, and no election was held.

**Not measured:** `pause_host`, `slow_host`, `10x`, any goodput, a cold start, and `true-host` at full size.

## One host's share and its variants: 13bb2623 and 1bd642b5

They ran in turn, three times each, on a machine of the same kind. Each build loaded its own folders at full size (133 M rows, `--ledger-seed 20270110`) and kept them from run to run. Each run began with an empty page cache.
The five measurements ran at the same time, on their own cores and one disk, whose free space fell from 24 to 3 GB. The variants' gateway had two cores, and that of `history` four.

```sh
share() { bench/run product --size share --mix history --menu-seed 23 --check 2000 --exact 100 --min-exact 0 "$@"; }
share --dir H --cpus 0-11 --rate 2000 --warmup 30 --seconds 15
share --dir V --variant VARIANT --cpus FIVE_CORES --gateway-cores 2 --base-port PORT --rate 2000 --warmup 45 --seconds 40
```

A small wrapper around `bench/run`'s own functions made these runs. For `history` it went on, on the same running host, at 6,000, 9,000 and 12,000 calls/s, each for 3 s untimed and 10 s timed.
Each rate checked 3,911 to 4,300 answers exactly (2,100 in `fresh`) and 4,727 to 11,016 by bounds. **None was wrong.**

Two things count against 13bb2623:
- An untimed minute was to make the sums first, with all ten clusters at once. It finished in four of 1bd642b5's five folders (not `reports`), and in only one of 13bb2623's (`drift`). We think that its limit of 100 s ended the others, but did not see their logs. **So 13bb2623's first run was colder, and runs 2 and 3 are the fair ones.**
- The machine's CPUs waited for their hypervisor for 3, 17 and 10 s in its runs, of about 4,200 core-seconds each, and for 1 to 2 s in those of 1bd642b5.

| `history` | Run | The host's CPU a call at 2,000; 6,000, µs | Core at 2,000; 6,000, % | p99 at 6,000, ms | On time at 9,000 | At 12,000 | CPU a call on time at 12,000, µs | Process at most, MiB |
|---|---|---|---|---|---|---|---|---|
| 13bb2623 | 1 | 371; 158 | 74; 94 | 301 | 86.5% | 65.6% | 125 | 639-736 |
| | 2 | 236; 129 | 47; 77 | 49 | 100% | 80.5% | 103 | 566-643 |
| | 3 | 225; 143 | 45; 86 | 110 | 95.8% | 83.9% | 99 | 569-630 |
| 1bd642b5 | 1 | 182; 89 | 36; 54 | 38 | 100% | 100% | 65 | 653-742 |
| | 2 | 191; 87 | 38; 52 | 31 | 100% | 100% | 59 | 639-737 |
| | 3 | 188; 93 | 38; 55 | 18 | 100% | 100% | 71 | 694-744 |

No call of either build missed at 2,000 or 6,000. **1bd642b5 had every call on time at 12,000 calls/s, with 71-85% of the core and a p99 of 59-68 ms.** Those are holds of 10 s, and no goodput, which takes 60 s.
**Its CPU a call at 6,000 is about two thirds of 13bb2623's in the fair runs, and four fifths at 2,000. The target of a half is missed.**

| At 2,000 calls/s, about 80,000 calls | Build | On time in each run | Bad seconds of 40 | p99, ms | Core, % | Process at most, MiB | Bytes a row |
|---|---|---|---|---|---|---|---|
| `edits` | 13bb2623 | 78.6%, 85.0%, 85.5% | 40, 40, 40 | 728, 722, 674 | 100, 100, 100 | 793-853 | 54, 59, 69 |
| | 1bd642b5 | **99.88%,** 99.903%, **99.59%** | 22, 17, 20 | 67, 45, 83 | 89, 83, 88 | 913-932 | 49, 56, 64 |
| `fresh` | 13bb2623 | 99.51%, 100%, 100% | 7, 0, 0 | 420, 36, 27 | 99, 68, 64 | 589-782 | 36, 34, 34 |
| | 1bd642b5 | 100%, 100%, 100% | 0, 0, 0 | 23, 15, 16 | 69, 64, 62 | 764-773 | 33, 33, 33 |
| `drift` | 13bb2623 | 100%, 100%, 100% | 0, 0, 0 | 29, 25, 29 | 62, 57, 60 | 650-672 | 40, 40, 40 |
| | 1bd642b5 | 100%, 100%, 100% | 0, 0, 0 | 19, 18, 19 | 52, 47, 46 | 807-816 | 39, 39, 39 |
| `reports` | 13bb2623 | 17.9%, 20.8%, 13.9% | 40, 40, 40 | 707, 678, 659 | 100, 100, 99 | 1,076-1,361 | 77, 87, 89 |
| | 1bd642b5 | **19.5%, 17.6%, 16.5%** | 40, 40, 40 | 735, 748, 690 | 100, 100, 100 | 1,398-1,442 | 76, 86, 96 |

The target is 99.9%. **`drift` meets it, as it did before. `edits` is far better, and misses it in two runs of three. `reports` misses it by far, and has gained nothing.**
The backfill of `reports` fills 20 of the 40 timed seconds, but calls missed in all of them. The files of `reports` and `edits` grew in every run of both builds, so neither shows a steady state.

**Not measured:** any goodput, any rate above 12,000, any run longer than 40 timed seconds, and `true-host` or `rack` on 1bd642b5.
