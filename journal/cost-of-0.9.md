# What staging and the new contract of sources cost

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
