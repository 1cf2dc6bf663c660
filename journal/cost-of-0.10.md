# What the fixes of 0.10.0 cost

13bb2623, from before the fixes, and 2303be7e ran in turn, three times each, on an otherwise idle 32-core virtual machine (AMD EPYC). Each was built with `./dev build tallybench`; the benchmark's code is the same in both.
A run took `recent` and then `history` as `MIX`, each on a newly loaded cluster of 12 nodes. No run was discarded.

```sh
bench/run product --size hour --mix MIX --rate 2000 --warmup 10 --seconds 15 --menu-seed 7 --out DIR
```

| Mix | Commit | Run | On time | p50, ms | p99, ms | Writes' p99, ms | Hosts' CPU a call, µs | Hosts' memory, MiB | Checked exactly; by bounds | Wrong |
|---|---|---|---|---|---|---|---|---|---|---|
| `recent` | 13bb2623 | 1 | all 30,154 | 20.8 | 34.4 | 16.5 | 6,755 | 3,944 | 1,950; 19,809 | 0 |
| | | 2 | all 29,856 | 20.7 | 35.8 | 18.2 | 6,769 | 3,972 | 1,950; 19,649 | 0 |
| | | 3 | all 29,755 | 20.1 | 34.0 | 15.3 | 6,496 | 4,065 | 1,950; 20,115 | 0 |
| | 2303be7e | 1 | all 30,333 | 21.3 | 36.4 | 17.9 | 6,672 | 3,923 | 1,950; 19,715 | 0 |
| | | 2 | all 29,854 | 20.3 | 34.4 | 16.9 | 6,360 | 3,921 | 1,950; 19,941 | 0 |
| | | 3 | all 29,742 | 21.8 | 37.9 | 18.8 | 7,027 | 3,935 | 1,950; 19,583 | 0 |
| `history` | 13bb2623 | 1 | all 30,205 | 23.4 | 51.3 | 51.7 | 8,674 | 3,740 | 3,868; 20,043 | 0 |
| | | 2 | all 30,034 | 21.9 | 37.6 | 21.3 | 8,102 | 3,731 | 3,934; 19,823 | 0 |
| | | 3 | all 30,050 | 22.0 | 49.9 | 22.7 | 8,173 | 3,622 | 3,978; 19,579 | 0 |
| | 2303be7e | 1 | all 29,913 | 21.9 | 34.4 | 20.7 | 8,311 | 3,799 | 3,954; 19,640 | 0 |
| | | 2 | all 29,937 | 22.0 | 35.8 | 18.6 | 8,189 | 3,719 | 3,915; 19,652 | 0 |
| | | 3 | all 29,811 | 22.8 | 38.1 | 21.3 | 8,413 | 3,773 | 3,909; 19,656 | 0 |

The machine's host had other tenants. In the three runs, the cores together waited for it 28, 30 and 3 s with 13bb2623, and 13, 21 and 38 s with 2303be7e. A run of both mixes took 98 to 105 s.

**These runs show no cost in CPU or in median latency.** Every call was on time, and no checked answer was wrong. The median of CPU a call is 1% lower for `recent` and 2% higher for `history`, where the old runs span 4% and 7%.
The medians of p50, of the writes' p99 and of memory also differ by less than the old runs' range. A cost of a few percent would not show.

The median of p99 moved by just more than the old runs' range, in opposite directions. For `recent` it rose from 34.4 to 36.4 ms, against a range of 1.7 ms. For `history` it fell from 49.9 to 35.8 ms, against a range of 13.8 ms.
In both mixes the two commits' runs overlap, so three runs establish neither a cost nor a gain.

Both commits took more CPU for `history` than the 6,700 to 7,116 µs in [the entry for 0.9.0](cost-of-0.9.md). Those were earlier commits with other menus, and did not run beside these. We did not establish the cause.

**Not measured:** the goodput or any other rate, ledgers longer than an hour (so no window of days or months), a true host or separate machines, the `desk` mix, SQL, the speed of loads and followers, faults, overload, and any timed part longer than 15 s.

## After the later fixes: 13bb2623 and df44c732

13bb2623 is 0.9.0. The two ran in turn, 13bb2623 first, three times each, on an otherwise idle 32-core AMD EPYC virtual machine with 128 GiB and an ext4 disk. Its cores together waited for their hypervisor for 0.4 to 1.4 s in a run of 153 to 162 s.
Each was built with `./dev build tallybench`, and the benchmark's code is the same in both. A run was these two commands, one after the other, each on a newly loaded cluster. No run was discarded.

```sh
bench/run product --size share --mix history --rate 4000 --warmup 50 --seconds 20 --menu-seed 23 \
  --ledger='--ledger-seed 20270110' --check 2000 --exact 100 --min-exact 0
bench/everyday --rows 2000000 --only queries --base-port 8300
```

The ledger (133 M rows) and the menu were the same in all runs, and the calls had a new seed in each. The host's memory cap held.
Each run checked 4,300 answers exactly and 11,310 to 11,753 by bounds. **None was wrong,** and the answers in SQL equalled DuckDB's.

| `share` at 4,000 calls/s | Run | On time | p50, p99, ms | CPU a call: host; gateway, µs | Host's process, MiB | Writes' p50, p99, ms | Load, M rows/s |
|---|---|---|---|---|---|---|---|
| 13bb2623 | 1 | all 80,450 | 4.0, 10.7 | 152; 254 | 689 | 2.4, 6.3 | 6.48 |
| | 2 | all 80,286 | 3.8, 8.9 | 146; 254 | 673 | 2.3, 5.2 | 5.38 |
| | 3 | all 80,222 | 7.2, 104.6 | 206; 234 | 745 | 3.8, 14.1 | 4.93 |
| df44c732 | 1 | all 80,066 | 3.6, 9.5 | 121; 257 | 788 | 2.3, 5.6 | 5.91 |
| | 2 | all 80,485 | 4.5, 13.2 | 133; 284 | 771 | 2.9, 7.7 | 5.56 |
| | 3 | all 79,836 | 7.2, 61.9 | **213**; 232 | 836 | 3.8, 13.1 | 5.60 |

The statements ran over HTTP on 2 M payments and three nodes. Each cell has the first time, which is a single sample, and then the median of nine repeats, which may build on kept work. All are in ms.

| SQL | Run | A count | 15 groups | A top | `like` | A distinct count | A group for each card | Loading the CSV |
|---|---|---|---|---|---|---|---|---|
| 13bb2623 | 1 | 11.9; 2.8 | 13.9; 3.1 | 45.7; 4.5 | 60.9; 3.0 | 30.7; 2.5 | 76.9; 38.5 | 2,320 |
| | 2 | 9.9; 2.4 | 18.2; 2.7 | 42.3; 3.8 | 49.2; 2.4 | 33.2; 2.2 | 74.5; 36.3 | 2,430 |
| | 3 | 10.3; 2.7 | 17.8; 3.4 | 42.8; 5.4 | 71.0; 3.1 | 41.6; 3.0 | 85.7; 48.6 | 2,293 |
| df44c732 | 1 | 13.4; 2.2 | 18.5; 3.0 | 41.6; 3.9 | 53.1; 2.8 | 24.0; 2.4 | 76.1; **48.7** | 2,332 |
| | 2 | 11.4; 2.5 | 17.0; 2.7 | 42.7; 5.1 | 67.4; 2.6 | 34.6; 2.9 | 83.7; **52.5** | 2,458 |
| | 3 | 12.6; 2.5 | 19.1; 3.4 | 49.9; 5.0 | 86.6; 3.5 | 39.7; 2.6 | 90.3; **51.3** | 2,444 |

**Against 0.9.0, these runs show no cost in calls on time, the host's CPU, the writes' latency or the ledger's load.** They establish no gain either.
The host's CPU a call was 20% and 9% lower in the first two pairs, and 3% higher in the third. Its median fell from 152 to 133 µs, by less than the old runs' range of 60.
Both builds were much slower in the third pair, and we did not establish why. The medians of the writes' p50 (2.4 to 2.9 ms), their p99 (6.3 to 7.7 ms) and the load (5.38 to 5.60 M rows/s) lie inside the old runs' ranges. Those are so wide that a cost of a fifth could hide in them.

Two figures are worse in every run:
- **The host's process is 91 to 99 MiB larger** in each pair. Earlier commits of 0.10.0 were [larger than 0.9.0 too](speed-of-0.10.md).
- **The repeated statement with a group for each card is probably slower:** its median rose from 38.5 to 51.3 ms, and its CPU, the client's included, from 59-72 to 77-86 ms. The times all but overlap, and it is one of thirteen figures of that table, so it needs more runs. We did not look for a cause.

The first count (10.3 to 12.6 ms) and the CSV's load (2,320 to 2,444 ms) were also slower in each pair, but the builds' runs overlap. The other first times have medians from equal to 11% higher, and overlap too.

**This does not isolate the fixes.** The 219 commits between the two include the release's work on speed, whose gain may hide a cost. That would take a run beside a commit from just before the fixes.

**Not measured:** any goodput or other rate, any timed part longer than 20 s, heavy or replicated writes (`share` gets about 68 rows a second, on one replica), SQL with joins or on large tables, followers, a standby, faults and separate machines.
