# A host that also follows

[Fifty real hosts](year-on-fifty.md) held 500 calls/s where `share` holds 9,000. A real host also follows eight partitions, in the same 4 GiB. We blamed its memory and a change of grain.
The largest cause was neither: two ways of keeping a follower warm worked against each other.

All figures are single unchecked runs of `history` on `three-shares`, on an Intel Xeon virtual machine that other work kept at a load of 40 to 200. Its speed changed by up to half between runs, so counts are firmer than times.
Hosts 1 and 2 had a core, a control group of 4 GiB and the shared disk. Host 3 had its files in memory, for want of disk. All but the first two runs had three gateways, since with one the hosts also follow its results, for up to a quarter of their core.

## The floor

A host has 4,100 blocks, so it needs 4,100 passes. At 12 to 15 ms for a full one, that is 15 s of CPU for what it leads and 30 s for what it follows. It has to read 6.8 GB and write 2.8 GB, once.
Afterwards its calls read only the 2.2 GB of blocks that it leads, which fit the page cache if the process stays under 1.7 GB.

## The first run

At 2,000 calls/s from no slices, calls were on time from the 49th second. After 140 s a host had made 13,000 to 19,000 passes, and no followed partition had its slices. It read 40 to 50 MB/s, and its store was full.

The folders told why: each followed partition that had any files had those of 19 to 21 families, out of 51.
A [rehearsal](rehearsal.md) runs one order at a time. Each waited for its own family's slices, so the blocks were read from the disk once for each family, at 100 to 250 passes a second.
Those waits counted as calls that wait, so the round that makes all families in one pass rested 30 times as long as it worked. This is the quarter of a core for nine minutes that the fleet showed.

## The changes

| Change | By itself |
|---|---|
| A partition is rehearsed only once it has its slices | 3,500 passes for nine partitions, in place of 14,000 for three. It was run together with the next two |
| Gentle work starts when the workers are idle, on threads of the lowest priority. It took a fixed quarter of the core | It gets 40-50% at 2,000 calls/s, and 3% of a full host. A followed partition takes 11 s |
| Background reads and writes give their pages back, and leaves take a sixth of the store | After the led partitions the store has 0.6 GB in place of 1.1. Reading records back costs 2 to 4% of a full core. The pages were not measured apart |
| New records are not stale before their first crown | One correction had them all read and written again at once. The peak of writes fell from 70 to 37 MB/s |
| Unchanged records move as bytes | Not timed. Decoding and encoding them was a third of a rewrite |
| The follower that is second in line keeps its slices on the disk | 52 MB less for each of four partitions, by the store's own count |
| A block that the scrub rewrote is made for all families when the first order meets it | 40 ms in place of 130 by calculation; not timed |
| A chain's emits are gathered once, leaf by leaf | A sixth of the adding, or 6% of the pass. We had hoped for twice that |
| Entries that have been on trial for a minute keep a sixteenth of the store | The sums of windows that never repeat had grown by 1.3 MB/s until it was full. It then stayed at 1.08 GB for the rest of a run. Calendar windows are exempt, as the rare ones repeat only after minutes; that was not timed |
| A fresh window asks the disk for all its cuts and records, and then for all columns of its edges. It had waited for some forty reads in turn | From an empty page cache, workers took 14-21% less time than on a neighbour without it, and 31-37% less with the builds swapped. Their CPU was the same |
| The next block is read ahead | The cold core was busy 98% of the time in place of 90%, with the other changes of that build |

The first rule came back in a later run, where a leader moved during a cold start. A node that is about to lead had prepared for no families, as there were none yet, and was exempt from waiting. It made 12,000 passes.
It now prepares again for new families, and a rehearsed order never waits for the slices of a large partition. That rule would have been enough from the start.

Two gains had a price. Every ten minutes the records of corrected blocks are written again, without the leaves that have changed, and memory no longer holds those. The round now makes such blocks again, for 2.5% of a core by calculation.
And a round now lasts minutes, so what it decides at its start goes stale. It now looks before each partition whether a service has been replaced.
We found that by reading, after a host had lacked the files of half of its 102 families. That was probably our own doing, as a second service kept the old code live. It does show that a table has room for about 100 such families, and that the oldest get it.

## Options for yielding

| Option | Verdict |
|---|---|
| `SCHED_IDLE` | Such a thread holds the store's lock and the allocator's at times. By its weight it could then keep the loop waiting for 300 ms. Not built |
| A share that follows the measured load | The measure counts waits for the disk and for this work itself. Not built |
| **One short task at a time, started when no call is queued** | It needs no measure, and adds one task to a backlog at most |

## Where the memory goes

| MB | At first | Now |
|---|---|---|
| Slices of blocks and groups, led | 330 | 330 |
| The same, followed | what was left | 210 |
| Leaves | about 780 | 210 |
| Ladders, sums of windows and sheets | about 100 | 300 |
| The row cache | 250 | 380 |
| Size classes of the allocator, its free pages, and all else | 430 | 430 |

**So the process is as large as it was,** but what it holds is in use. The page cache has 1.7 to 2.0 GB, of which a fifth held pages of rehearsed partitions after two minutes. With 832 MiB for slices, one host had 2.25 GB and read 21 MB/s where its neighbour read 28, at 4,000 calls/s.
Their scans took the same CPU. On the fleet, that and a row cache of 256 MiB cost 15% more CPU, so the defaults stay.

We considered leaving stale records until the scrub rewrites their blocks, as key files do. That would end the rewriting and the lost leaves, but keep a deleted key in these files for hours in place of ten minutes.

## Where that leaves a host

| Case | Result | Target |
|---|---|---|
| From no slices at 2,000 calls/s | On time after 50 to 80 s in four runs. A fifth was stopped after 70 s. Followed partitions then take 15 to 20 s each, beside the ladders | |
| The highest rate | All of 5,000 calls/s for 20 s in the best run, 97% of 6,000 and 82% of 7,000. The worst run had 60% of 5,000. No minute was held | 7,000: **missed** |
| All nodes killed and started without a page cache | On time after 5, 12, 12, 15 and 30 s. In two runs one host won two thirds of the partitions and kept them, which took 30 and 50 s. In the two with 102 families it took over 80 s | 5 s for one host: **missed** |
| A deploy that changes `row` | It went live after 45 s without its last slices, and half of the calls missed for 20 s. With a longer wait it was live after 90 s and missed none at the switch, but 1% of the calls while it waited | 60 s and no miss: **missed** |

At 7,000 calls/s, background work has 2% of the core. Windows without a kept sum have 46%, of which rows take 16, whole tallies 7, records 5 and finding the cuts 5. Lists of keys and the loop have 10% each.
A host answers some 5,900 then, at 160 µs each. What is left of the gap to `share` is mostly its reads: 18 MB/s, and the records that they decode.

## The busiest partition

`hot-share` was not warm after 160 s in any of three runs from no slices, which began at 2,000 calls/s. [Before these changes](hot-partition.md) it had taken 90 to 97 s.

| Run | At best on time | What else happened |
|---|---|---|
| 1 | 84% | The load's blocks were still being sorted, on 45% of the core. Of its answers, 155 were checked exactly and none was wrong |
| 2 | 90% from the 50th second | The host then got only 70% of its core, and its passes fell from 45 to 8 a second |
| 3 | 90% | Other tenants took 26% of the core |

In the last two, a tenth of the calls still waited for slices after more passes than the partition has full blocks. We suspect the families that began late, which need a pass of their own.
We did not run the old build beside it, so we do not know whether this is a regression.

## The gate

Fifty real hosts had 87-93% of 2,000 calls/s on time while `share` held 6,000, so a change could pass our benchmark and fail on a fleet. We took `three-shares` towards the fleet one step at a time, in single unchecked runs at that rate.

| Step | On time |
|---|---|
| 15% of each core is taken; 25% | 77%; 69% |
| 3,000 reads a second; 1,500 | 100%; 53% |
| Calendar windows are fresh | 93% |

The size [`true-host`](../bench/README.md#a-true-host) has all three: a fifth of the core, as the fleet's tunnel took, 3,000 reads, and a new zone each minute. It changes nothing in the product and reads the kernel's counts, so it can judge a build that has other metrics.

| Need | Option | Verdict |
|---|---|---|
| Taking a part of a core | A quota of the control group | It stops the host for the rest of a period, and leaves its caches warm. Not built |
| | A busy process of ordinary priority | Its share would depend on the niceness of the host's threads. Not built |
| | **A real-time process that walks 2 MiB** | It took 20-21% of each core |
| Capping reads | **The control group's throttle** | Direct reads of 4 KiB fell from 5,800 a second to 2,750 |
| Waves of 300 hosts | **Ten times the `wave_gap`** | The gap grows with the square root of the hosts, so a wide wave has the fleet's 22 ms |
| Replies of 300 hosts | A hundredth of `call_bytes`, which gives a host its true allowance | We expected shorter replies. On 20 M rows a host sent 1,216 bytes for a top in place of 1,256, so the allowance is not what bounds them. Dropped |
| | A setting for the number of hosts that a plan claims | Not built. A host would still have a third of each merchant's rows |

**So the gate does not show what tops cost across 300 hosts, nor the tail of waiting for the slowest of them.** Its report says that replies are those of three.
