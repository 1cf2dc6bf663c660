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
