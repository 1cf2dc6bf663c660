# A month of rows on 300 machines

## The question

[The run of the year](where-the-time-goes.md) had 46% of the peak on time, since among 300 shared machines one is always in a bad spell. Since then a subrequest costs a host less, hosts with room may borrow more, and a host's peers lie far apart.
**Does the peak of 2,000 calls/s hold now, and if not, what are the last hosts waiting for?** A bare fan-out runs on the same machines before and after, to show what they allow.

One machine cannot answer that. Its processes share their spells, and fifteen machines can pass a minute without one. A month of rows is enough: stored sums cost a host about the same for any window, and the load takes three minutes in place of 33.
It fits the hosts' memory, so this run does not show their disks.

The first run left a second question for a new set of machines: **do its spells end** once admission's window comes back at once, a full gateway hands over, and no borrower lends on? That run holds the peak for 15 minutes.

## The answer

**Nearly. 99.67% of the peak was on time for 15 minutes, where the target is 99.9%.** The bare fan-out missed nothing just before and after, so twice its misses is no way out. The three thirds of the run had 99.19%, 99.89% and 99.95%.
That is one run of 88188187 with default settings, behind six gateways of eight cores, with no host drained. It began two minutes after the load. We searched for no lower rate that holds.
**That build had a rule which the release lacks:** a gateway whose loop was full [handed over](after-a-spell.md#a-robbed-gateway), 65 times in this run. Without it the share on time may be lower.

It does not compare directly with the year's 46%. These hosts lost 4% of their time to other tenants where those lost 8%, and read their disks 46 times a second where those did 810. The first set lost 7.7%, and had 98.0% with an earlier build.

## The table

| | Took | The limit | Half of the machines | 90% | The last | Why the last were last |
|---|---|---|---|---|---|---|
| Loading 3.3 billion rows | 177 s | 26 s, by calculation from the tunnels | 175 s | 177 s | 177 s | The loaders keep in step, and each body waits for the slowest host |
| Making the first sums, under calls | 58 s | 1.2 s: 33 M rows a host at 35 ns | 23 s | 31 s | 58 s | Not traced. Two of the last five had over 15% stolen |
| A typical call | 152 ms | 18 ms by calculation. The fan-out's last host took 53 and 84 ms | 26 ms | 31 ms | 79 ms | A machine with a quarter or more stolen |
| The slowest 1% of those answered | 751 ms | The fan-out's p99 was 322 and 334 ms | 39 ms | 47 ms | 360 ms | Mostly well hosts that had borrowed leaders |
| Calls a second | 1,995 on time of 2,002 | About 12,000, at the measured 65 µs of scans in the 80% of a core that is left | | | | |

For calls, the machines' times count from the wave's leaving. *Typical* is the mean of the tenth around the median.

| A call's phases, in ms | Typical | Slowest 1% |
|---|---|---|
| Client, admission and the way to the coordinator, with earlier attempts | 25 | 318 |
| Handler and reducer | 2 | 3 |
| Waiting for the wave | 30 | 30 |
| The last host: fence | 2 | 5 |
| **Its queue** | **34** | **210** |
| Its disk and its work | 1 | 2 |
| Holding its reply | 15 | 19 |
| Its messages both ways, the witnesses, and an earlier try on another host | 27 | 125 |
| Merge and later rounds | 5 | 11 |
| Publication | 12 | 28 |

| % of a role's cores | Computing | Node's system calls | Tunnel and other programs | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|---|
| Load: hosts | 23 | 9 | 15 | 1 | 4 | 48 |
| Load: gateways, whose other programs include the loaders | 30 | 8 | 19 | 0 | 10 | 32 |
| The peak: hosts | 18 | 5 | 9 | 1 | 4 | 63 |
| The peak: gateways | 8 | 4 | 12 | 1 | 14 | 62 |

Sending is most of the tunnel's column. Idle hosts wait for the next wave, or in the load for the slowest host. A host's scans took 13% of its core, its loop 5% and its log 1%. A gateway's loop took 40% of one core.
A typical call moves 146 KiB, and a top of merchants 515. A write took 187 ms, and 338 at the p99. Of some 180,000 bodies, 157 attempts lost their connection or found none.

## What stands in the way

The 5,869 misses fell in 60 seconds and 27 spells. Five spells had over four fifths of them.

1. **A well host that has borrowed becomes the last.** Three hosts were last in 31% of the slowest calls. They had at most 5% stolen, at times led six to eight partitions, and queued for 200-430 ms.
   A change of leaders makes a host add up all [its windows](kept-windows.md) again, and one borrower read its disk 2,000 times a second. [Asking a borrower apart](opened-buckets.md#a-borrowers-kept-windows) was taken out untimed, and should be tried on real hosts.
2. **The largest spell is not explained.** It cost 2,004 calls, while the host that was most often last in slow calls was 60% idle with nothing stolen. We kept no phases by the second.
3. **Gateways are robbed too.** One lost 38% of its time over the whole run. Although they handed over, two of the five spells still had calls that found no coordinator.
4. **A spell costs more than its length.** Four misses in five were answers that came late, and not refusals. One window still serves all coordinators.
5. **The year adds the disk,** which this run did not show.

## Every run

All are `history` with its writes, and clients repeat a silent call after 400 ms. The fan-out's hosts spend the given time on a call, and move partitions after the given lateness. Its runs count from their fourth second.

| Set and build | Run | Seconds | On time | p50; p99, ms |
|---|---|---|---|---|
| First | The fan-out: 150 µs after 1 s; 75 µs after 120 ms | 18 each | 99.93%; 100% | 173; 537 and 97; 450 |
| 52f2a8cc | From no sums, 500 and then 2,000 calls/s | 100 | 90.7% | 252; 1,169 |
| | The peak, with a profiler on one host and one gateway for a part * | 110 | 95.6% | 180; 1,089 |
| | The peak | 120 | 98.0% | 193; 873 |
| | The peak, with `call_wait_target` 500 ms on the gateways | 100 | 97.3% | 157; 984 |
| | The fan-out: 75 µs after 120 ms; after 1 s | 40; 30 | **96.8%; 98.2%** | 96; 1,500 and 196; 711 |
| Second | The fan-out: 75 µs after 120 ms | 45 | 100% | 53; 322 |
| 88188187 | From no sums, 500 and then 2,000 calls/s | 120 | 93.5% | 179; 1,083 |
| | **The peak** * | 900 | **99.674%** | 152; 582 |
| | The fan-out | 50 | 100% | 84; 334 |

Only the runs marked * had answers checked. Of the first, the oracle compared 283 in full, 1,375 with bounds and 1,402 for their order. Of the second it was 293, 1,422 and 1,345. **None was wrong.** No fault was made. The two sets took 125 and 175 core-hours.

## What the first run changed, and what failed

| | Outcome |
|---|---|
| Over half of its misses followed one gateway that had half of its time stolen | In the second run a full gateway handed over, and [the window came back at once](after-a-spell.md). The hand-over has since been taken out |
| Well borrowers passed leaders on in chains | [They lend nothing for 2 s](six-peers.md), and a robbed host lends before it is full |
| A longer `call_wait_target` | No gain |
| ThinLTO with `-march=x86-64-v2` for the five modules that scan, alone and with a profile of this very mix | On `share`, side by side on a very busy machine, twice: 229 and 244 µs a call without, 234 and 250 with ThinLTO, and 226 and 205 with both. That is within the noise, as [before](relay-turns.md), so neither is used |

The two sets differ, so **these runs do not show what those changes gained.** Our wrong guess was that slow hosts would remain the only tail. Once they had room, gateways and borrowers took their place.
