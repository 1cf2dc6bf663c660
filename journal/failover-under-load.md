# Failing over at peak

Single runs of `bench/scenarios`: 12 nodes, `day`, 28 cores of an idle AMD EPYC virtual machine, at 70% of that commit's goodput.

| Commit | Calls/s | Kills | Missed | Slowest answer |
|---|---|---|---|---|
| 65aa21b | 564 | 3 | 122 of 21,635, all refused as `overloaded` | 522 ms |
| A longer backlog for one second (ff576ff) | 1,400 | 3 | 177 of 53,040, all `overloaded`, in one second of one kill | 474 ms |
| A later throttle (372dbf1) | 1,173 | 6 | none of 86,759 | 337 ms |

Elections were never the problem: no call was late. The misses were refusals of calls that would have been on time.
The last run was at a lower rate, since its goodput came from a longer hold, so it does not prove the last change.

**The backlog.** New leaders have cold caches and get the stalled calls all at once, so a real queue forms and then drains. The
threshold of 35% of the deadline is meant for a queue that keeps growing. In its first second a backlog may now reach 60%. The price
is that a true overload is met later.

**The throttle.** In the second run the slowest answer was shorter than the backlog that would have been refused, which pointed at
the coordinator's throttle. It cut in after 0.3 s without rest, and a loop gets none while the cores are full. The detail of the
refusals was not recorded, so this was an inference. It now waits for 1 s unless the rate of calls has doubled (ff8c9d9).

**A pause** of 2 s at 1,400 calls/s missed none of 83,948 calls (ff576ff), and the slowest took 692 ms. The scenario first reported
recovery after 46 s, because it took the last slow tenth of a second in the minute, whatever its cause. It now also gives the first
three undisturbed seconds.
