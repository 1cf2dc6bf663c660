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

## Twenty kills, and a rolling restart

| Commit | Calls/s | Scenario | Missed, all refused as `overloaded` | Slowest answer |
|---|---|---|---|---|
| bb3e970 | 934 | 20 kills | 1,293 of 226,469 | 747 ms |
| bb3e970 | 934 | rolling restart | 414 of 149,301 | 650 ms |
| 3fb5b6f | 1,306 | 9 kills | none of 143,099 | 418 ms |
| 26a38f6 | 2,000 | 4 kills | 115 of 100,107 | 669 ms |
| 551e364 | 2,000 | 4 kills | 2 of 99,726 | 365 ms |
| 4c6effb | 2,000 | 4 kills | none of 100,325 | 338 ms |

Many of the first run's refusals came some seconds after a kill, when the restarted node took its groups back. It had admitted nothing, so
any rate looked like a surge. A coordinator now sees no surge for 2 s after it wins a group. The product also became much faster between
the first rows and the third, so they do not prove that cause. The 115 came before [the throttle was replaced](overload.md). The 2 led
to a bug in its successor, which took the time before the node's start for time without rest.

A pause missed nothing at 934 and at 1,306 calls/s. Calls were normal again after 1.5 s (bb3e970) and 0.6 s (3fb5b6f). The first was normal from
0.5 s to 1.3 s and then slow for two tenths, on a machine that lost much time to its host; a small local cluster did not repeat that.
