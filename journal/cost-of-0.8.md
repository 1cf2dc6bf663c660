# What the fixes of 0.8.0 cost

Several fixes touch the path of every call: workers merge their partials under a lock, each read of a file is timed, and arrivals are paced. So 3032c238 and 18b653ae ran in turn, three times each, on an otherwise idle 32-core AMD EPYC virtual machine:

```sh
bench/run product --size hour --mix MIX --rate 2000 --warmup 10 --seconds 15
```

Every call was on time, and no checked answer was wrong. A cell has the three runs in order.

| Mix | Commit | p50, ms | p99, ms | Hosts' CPU a call, µs |
|---|---|---|---|---|
| `recent` | 3032c238 | 19.5, 20.2, 20.0 | 132.5, 33.8, 36.0 | 5,762; 6,106; 6,303 |
| | 18b653ae | 19.2, 20.2, 20.1 | 35.0, 36.1, 34.7 | 5,687; 6,134; 6,126 |
| `history` | 3032c238 | 20.3, 21.3, 21.7 | 37.9, 39.4, 98.2 | 6,628; 7,041; 6,984 |
| | 18b653ae | 21.3, 20.6, 20.5 | 45.9, 38.3, 39.4 | 6,988; 6,792; 6,862 |

No cost shows at this size and rate.

Later fixes lease large copies of partials, and keep large blocks out of the threads' own caches. So 3032c238 and 83d2626b ran in turn in the same way, again with every call on time and no wrong answer:

| Mix | Commit | p50, ms | p99, ms | Hosts' CPU a call, µs | Hosts' memory, MiB |
|---|---|---|---|---|---|
| `recent` | 3032c238 | 19.9, 19.2, 19.4 | 161.3, 32.5, 35.4 | 5,870; 5,759; 5,579 | 6,394; 6,686; 6,606 |
| | 83d2626b | 19.6, 19.3, 19.6 | 32.7, 34.6, 34.9 | 5,943; 5,809; 5,895 | 5,955; 6,285; 6,181 |
| `history` | 3032c238 | 20.3, 21.4, 19.9 | 36.4, 84.0, 38.5 | 6,498; 6,666; 6,239 | 6,071; 6,266; 6,095 |
| | 83d2626b | 19.8, 21.1, 20.4 | 39.8, 37.5, 50.2 | 6,139; 6,729; 6,687 | 5,540; 5,625; 5,750 |

The medians of CPU are 2 to 3% higher, which is less than the runs of one commit differ. Memory is 6 to 8% lower.

49e72414 has the last change to the path of calls and writes. It ran in turn with 3032c238 on a machine whose host was busy, so the latencies say little. Every call was on time, and no answer was wrong:

| Mix | Commit | p50, ms | p99, ms | Hosts' CPU a call, µs | Hosts' memory, MiB |
|---|---|---|---|---|---|
| `recent` | 3032c238 | 150.3, 46.6, 33.7 | 409.5, 162.0, 76.5 | 6,113; 5,970; 6,132 | 7,157; 6,312; 6,240 |
| | 49e72414 | 25.6, 85.6, 32.9 | 301.3, 197.2, 85.2 | 5,923; 5,750; 6,260 | 5,606; 5,462; 5,888 |
| `history` | 3032c238 | 207.1, 114.3, 41.9 | 378.9, 485.6, 121.1 | 5,906; 5,902; 6,448 | 6,203; 6,162; 5,792 |
| | 49e72414 | 116.4, 40.0, 48.0 | 273.7, 112.9, 200.2 | 5,886; 6,620; 6,574 | 5,422; 4,923; 5,323 |

The median of CPU is 3% lower for `recent` and 11% higher for `history`, whose runs of one commit differ by as much. Memory is 11 to 14% lower.

Two fixes have a cost that testers measured on shared cores: [ordered moves](bugs/half-a-transaction-in-one-partition.md) slow a follower, and
[early joins](bugs/windows-wait-for-their-own-memory.md) make a call with very large windows take two to three times as long.

The goodput, larger tables, and other loads and followers were not timed. Each bug's file has what its fix costs in availability.
