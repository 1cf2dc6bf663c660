# A cheap gateway

**The problem.** A call cost a gateway 687 µs at 2,000 calls/s, of which waking threads took 202 and RocksDB 126. The targets were 150 µs at 10,000 calls/s, and 25,000 calls/s on eight cores.
Two passes left the first at 169-182 µs, and [a third](#a-third-pass) halved the wake-ups that remained. The second held in three runs of 12 s.

## Method

One gateway of eight cores, one host with a tiny ledger (`tallybench load --hours 2 --one-in 1200`) and the driver each had cores of their own on an idle 32-core AMD EPYC virtual machine. The mix is `history`, for 3-4 s after 2 s of
warm-up, three times. CPU is the sum over the gateway's threads. These runs checked no answers, and are too short to be a goodput. "Before" is b0fd1d96. The last row ran on another such machine, beside a benchmark on other cores.

| At 10,000 calls/s | µs a call | Switches a call | p50, ms |
|---|---|---|---|
| Before (one run; the script lost the other two) | 349 | 4.2 | 4.6 |
| A: [one look-up in place of four](result-store.md), warm workers first, cheaper headers | 309, 342, 324 | 3.8-4.5 | 3.3-4.2 |
| A and a pool with patience of 0.5 ms | 254, 267, 259 | 2.6-3.0 | 3.4-4.1 |
| A and a beat of up to 1 ms | 278, 309, 297 | 3.5-3.8 | 3.9-4.3 |
| A and two IO threads in place of four | 280, 317, 300 | 3.7-4.2 | 3.2-4.0 |
| All of those, with the full beat from eight requests on | 210, 229, 230 | 1.7-2.0 | 4.1-4.8 |
| **All, with a beat of up to 3 ms and patience of 1 ms** | 168, 181, 183 | 1.4-1.8 | 4.9-6.4 |

The parts of A were not timed apart.

| Offered | Before: µs, on time | After: µs | After: on time |
|---|---|---|---|
| 2,000 | 679, all | 504, 541, 507 | all |
| 20,000 | | 139, 150, 137 | all |
| 25,000 | 52% | 127, 131 | all, 85%, all |
| 30,000 | | 125 | all, 63%, 68% |
| 10,000 on three gateways that share the eight cores; the CPU of all three | 588, 607, 610 | 530, 517, 496 | all |
| 25,000 on those | | 259, 257, 244 | all |

## The roofline

With batches of hundreds, switches cost nothing and a call takes about 125 µs: the workers 45, the loop 33, the sockets 30 and RocksDB 15. Of the workers' part, the service's own code and the merge take more than half.
So 150 µs leaves room for about 0.6 switches a call, since each costs some 35 µs with the caches that it cools. A call passes between threads 16 times, so batches must have about 25 calls.

The loop's 33 µs bound one gateway near 28,000 calls/s, on a little over three cores. **It does not use all eight.** Its profile is flat: allocation is a quarter, and no other part has a tenth. Going further needs several loops in
a node. Three gateways on the same cores have that effect, and their loops were 60% busy at 25,000.

## What was built

- **Patience** (`WorkerPool`). A wave's replies came together, and eight workers then each took one, woke another and woke the loop. Now the loop wakes one worker at the end of its turn, and another only if tasks still wait after
  the patience. The fair scheduler needed no change: the worker that it asks for waits in the pool's queue like any task.
- **The same for scans on one core.** At 5,000 calls/s on a shared machine, a host took 66 and 74 µs a call without it, 65 and 66 with 0.5 ms, and 61 and 61 with 2 ms.
- **A beat** (`Intake`, `PacedPoller`). Clients' sockets are in a second `epoll` set, which is left alone for a moment. No later stage waits for anything, as a batch stays together by itself.

All of it is in `os/`, so the simulator runs the same nodes as before.

## What it costs

A server cannot tell clients that wait for each answer from those that do not, so the beat follows the number of unanswered requests. Calls a second of clients that wait:

| Clients | 1 | 8 | 16 | 64 |
|---|---|---|---|---|
| Before | 704 | 2,939 | 5,052 | 11,894 |
| A beat of up to 1 ms | | 2,710-3,138 | 4,253-5,175 | 11,232-13,418 |
| Up to 3 ms | 729-826 | 2,876-3,225 | 4,685-4,972 | 9,132-10,331 |

The longer beat was chosen for its fifth less CPU, and costs 64 such clients a fifth of their rate. Writes pass the same beat; their rate was not measured, nor were bulk loads under TLS with half the IO threads.

## What failed

| Tried | Outcome |
|---|---|
| Measuring on a busy machine | Stalls batch the calls by themselves, so the old code took 125-170 µs and seemed to meet the target. Only idle cores show the cost of waking |
| RocksDB's hints for inserts into the memtable | In 7.8 a deletion of a range then trips an assertion of the skip list |
| Larger thread caches in jemalloc | 187-190 µs against 168-183, and no more calls on time |
| Patience for `apply` | 200-228 µs against 210-230, which is within the noise |
| A beat from four requests on | 210-250 µs, and about 8% fewer calls for eight waiting clients |

## A second pass

The same set-up ran on three cores of a busy Intel Xeon virtual machine, where stalls batch the calls, so it shows the work and not the waking. Each build ran twice, in turn, at 10,000 calls/s.
The two changes lie on different threads, which tells them apart.

| Change | Thread | µs a call: before; after |
|---|---|---|
| A call for the node's own coordinator skips the bus. With it came lists of ids that are encoded through a buffer, one allocation for each message, and a hash map of tickets | the loop | 45, 48; 38, 38 |
| An insert into the memtable starts from the last one with the same two bytes | `apply` | 20, 17; 17, 14 |
| | all | 140, 135; 127, 119 |

Skipping the bus had been estimated at 3 µs, and the profile gave it 6. It helps only one call in three of a cluster with three gateways. The hints help on every replica. They had failed before on erased
ranges, which RocksDB 7.8 inserts under the hint of their first key. Now only keys of even length have hints, and a range that starts with one is split into that key and the rest.

**Both targets are still missed.** These are runs of 6 s with checked answers, on a 32-core AMD EPYC virtual machine whose host was busy:

```sh
bench/run product --size share --ledger='--hours 2 --one-in 1200' --gateway-cores 8 --mix history --warmup 2 --seconds 6 --threads 4 --rate 10000
```

| Offered | On time | µs a call on time | p50, ms |
|---|---|---|---|
| 10,000 | all; all | 184; 176 | 5.2; 4.9 |
| 25,000 | 91%; 81% | 136; 148 | 308; 285 |
| 30,000 | 98% | 116 | 28 |

The earlier build did not run on that machine, so no gain is shown there. That 30,000 did better than 25,000 tells how much its speed varied.

What is left of the loop is flat: copying short strings as requests and outcomes move from closure to closure takes a sixth, and reading the clock a fourteenth. At 10,000 calls/s the 60 µs above the cost of
full batches are wake-ups. A beat of 6 ms would halve them by arithmetic, but was not tried, since 3 ms already costs waiting clients a fifth of their rate.

### A backlog slowed the loop

In a profile of a gateway that was 400 ms behind, the look for silent coordinators took a seventeenth of the loop. Every 10 ms it walked a tree of all open calls, and doubted the leader once for each that was over 100 ms old.
So a loop near its limit that once fell behind could stay there, which fits the medians of 300 ms at 25,000 calls/s beside 28 ms at 30,000. Calls are now listed by where they were sent, and only the oldest of each list is looked at.

With that came SHA-256 without OpenSSL's allocations, fewer moves of outcomes, and forecasts' topics found on the worker. The profile gave the first about 1 µs and the last 0.5; they were not timed apart. A hash map of open calls was taken out again: a stopping node dropped them in its order, so one seed gave different runs.
At 10,000 calls/s on busy cores the loop took 42.8 µs before and 36.1 after, in one run each.

**On idle cores no gain shows beyond the noise.** bf2fd4cd and 132aa20c ran in turn for 12 s with checked answers, on 12 cores of an AMD EPYC virtual machine whose others ran storms. Every call was on time, with both builds, so the earlier misses at
25,000 were probably that day's busy host.

| Offered | µs a call: before | After | p99, ms: before | After |
|---|---|---|---|---|
| 10,000 | 167, 187, 185 | 169, 180, 182 | 73, 13, 11 | 10, 10, 10 |
| 25,000 | 131, 141, 138 | 132, 138, 126 | 34, 81, 57 | 34, 41, 22 |

### For each partition

A gateway before 24 hosts with 1,200 partitions, through relays, at 1,000 calls/s of `recent`. These are the loop's µs for a mean call, before the lists were encoded through a buffer. They were not measured again.

| Splitting the partitions by host | Encoding orders | Decoding reports | Counting witnesses | The gate |
|---|---|---|---|---|
| 21 | 12 | 14 | 19 | 4 |

That is as much as all the rest of the call. A call over all rows could reuse the last split, and name its partitions by a number that the host has seen. Neither was built: with four gateways at 2,000 calls/s
all this takes a twentieth of a loop, and the busiest host is the limit.

### With 300 hosts

300 real nodes with 1,200 partitions and 90 minutes of ledger fit on five cores if time is stretched: `wave_gap` was eight times as long, and the other timers 12 to 24 times. Then 60 calls/s of `history`, without writes, make the waves of a gateway
that takes 500. One run of 20 s had no wrong answer.

| KiB a call, on both hops | `summary` | `top-accounts` | `top-merchants` | The mix, with every byte that nodes sent |
|---|---|---|---|---|
| Measured | 65 | 109 | 355 | 152 |
| The target | 256 | 256 | 2,048 | |

A call cost the gateway 1.1 ms in waves of 12, and 1.5 ms in waves of 5, which makes 0.8 ms a call and 3.3 ms a wave. All relays together took 1.5 ms to receive and merge its replies. These are upper bounds, as 300 processes
shared the cores' caches. Even so, each of four gateways needs 0.55 cores at 2,000 calls/s. Longer windows were not tried, and may make larger tops.

## A third pass

A gateway had four cores of a shared Intel Xeon virtual machine, with its files in memory, at 10,000 calls/s for 5 s. The variants ran in turn. That machine's speed varied by a tenth, and its stalls batch calls, so the switches say more than the µs.

| | µs a call | Switches a call | p50, ms |
|---|---|---|---|
| Before | 139, 152, 147, 156 | 1.16, 1.07, 1.01, 1.21 | 6.2-8.2 |
| A: the last merge and the reducer are one task | 141, 169 | 1.37, 1.46 | 4.7-5.2 |
| A and a beat of up to 5 ms | 146, 158 | 1.10, 1.31 | 5.0-6.8 |
| A, with naps of the loop and a patience for handlers of 2 ms | 148, 164 | 1.05, 1.50 | 4.2-8.6 |
| A and a patience of 1 ms for `apply` | 152, 150 | 1.10, 1.05 | 6.9-7.0 |
| **All, with 120 µs of beat for each request, up to 6 ms** | 140, 143 | 0.61, 0.65 | 13.1-13.2 |
| The same with 200 µs | 145, 134 | 0.64, 0.71 | 10.3-18.3 |

**No part gains by itself, and we had expected each to.** A cut the workers' switches from 0.17 to 0.12 and the median by 2 ms. But the beat follows the number of unanswered requests, so the batches shrank, and all other threads woke more often.
For the same reason a higher cap alone does little. And a longer batch falls apart at each nap and each patience, unless those grow with it.

| Calls a second of clients that wait for each answer | 1 | 8 | 16 | 64 | 256 |
|---|---|---|---|---|---|
| Before | 1,997 | 4,773 | 5,791 | 9,223 | 13,338 |
| After | 2,276 | 4,646 | 5,373 | 7,728 | 12,849 |

Those are single runs of `wrk` for 2 s. So 64 such clients lose another sixth: by arithmetic they now all travel in one batch, and the stages no longer overlap.

The work itself is flat. The service's own code has 13%, inserting results 9%, looking keys up 4%, merging 6%, and sending answers 6%.
