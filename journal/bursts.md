# Bursts with paused nodes

`bench/bursts` ran on b4b186c and on 9301c1c in turn, three times each, on one 32-core virtual machine (AMD EPYC) that ran nothing else.
The usual load took about two thirds of the five nodes' five cores. Each cell gives the seconds from a burst's end until it was over, for the three runs. The target is 15.

| Ten times the | b4b186c | 9301c1c |
|---|---|---|
| writes | not within 30, in any run | 13, 5, 9 |
| calls | 1, 18, 1 | 8, 20, 1 |
| both | not within 30, in any run | 19, 15, 19 |

No answer was wrong and no acknowledged row was lost, on either commit. b4b186c stored about a tenth of the usual writes in its runs with a burst of writes. 9301c1c stored them all.

Only the burst of writes meets the target in three runs of three. With both, the usual writes waited for up to 22 s, and their retries lengthen the burst.
A single second in which one call in a hundred misses is enough to count.

## What makes a burst linger

Each node's metrics were read once a second during runs of 0.4.0 and later. These ran on five cores of a shared machine at a load of 40 to 150, and the driver shared those five, so the usual load alone took 80% of them or more.
The script's own timer was late too, and kept the nodes paused for up to 8.5 s.

| Cause | Seen as | State |
|---|---|---|
| [Writes that could only time out](bugs/doomed-writes-keep-a-burst-going.md) | Hardly a write stored, 30 s after the burst | Fixed |
| [A wait that doubled from pause to pause](bugs/late-hand-back-prolongs-a-burst.md) | Misses about 8 s after a run's second burst and 19 s after its third, much as in the table above | Fixed |
| The checks of whole windows after the deploy | The first burst of a run comes about 10 s after the deploy, and calls miss until the checks end, which took 45 s or more | [Shortened](bugs/bursts-linger-on-a-starved-cluster.md) |
| Elections among nodes that are catching up, and the hand-backs that follow | Leaderships keep moving for 10 to 25 s after a burst of both | Open, in the same file |

| Ten times the | 0.4.0 | With the first fix alone | With both, three runs |
|---|---|---|---|
| writes | not within 30 | 29; not within 30 | 26, 22, not within 30 |
| calls | 23, as a run's first burst | 8; not within 30, while the nodes got half of their cores | 5, 3, 9 |
| both | not within 30 | 23 | 14, 29, 23 |

No answer was wrong, and no acknowledged row was lost.

0.4.0 and 098f4d9, which has both fixes, then ran in turn on a 32-core virtual machine (AMD EPYC) that ran nothing else. Its cores waited for the host for under 3 s in each run.

| Ten times the | 0.4.0 | 098f4d9 |
|---|---|---|
| writes | not within 30, twice; 14 | 15, 21, 19 |
| calls | 3, 1, 3 | 3, 1, 3 |
| both | not within 30, twice; 7 | 7, 7, 9 |

No answer was wrong, and no acknowledged row was lost. The target was met for calls and for both, and missed for writes. That burst comes first, and 23 to 255 calls a second were missing their deadline before it began, on both commits, so the checks after the deploy are its likeliest cause.

Bursts of other requests came from 600 clients with instant retries for 4 s, on three nodes with 240 partitions, one of which was paused for 2 s. After updates, deletes, reads of a key, changes of principals, changes of tables and deploys,
writes, calls and reads were served again within 3.2 s, in one run.

## Shorter checks after a deploy

d0bcc98 and a first form of [the fix](bugs/bursts-linger-on-a-starved-cluster.md), which kept one wish for a check where the final one keeps 64, ran `bench/bursts --only writes` in turn on the quiet machine.

| Ten times the | d0bcc98 | With the fix |
|---|---|---|
| writes | 14, 20, 17 | 14, 12, 7 |

No answer was wrong. The margin is thin, and 32 to 299 calls a second still missed before the burst. On the shared machine, a check took about 30 ms of CPU on average, against 46 ms before.
At a load of about 50, the final form had made nearly all its checks 15 s after the first call, where d0bcc98 took 47 s at a like load. Calls were on time from 9 s after the burst,
but a hand-back at 14 s cost five more seconds of misses, so that run took 18 s. At a load of about 90 the nodes got only two to four of their five cores, and two runs with the fix were not over within 30 s.

The final form, at 142bf06, then ran all of `bench/bursts` three times on the quiet machine.

| Ten times the | 142bf06 |
|---|---|
| writes | 7, 6, 6 |
| calls | 1, 3, 4 |
| both | 17, 16, 7 |

No answer was wrong, and no acknowledged row was lost. Writes and calls each met the target. Both at once missed it twice, where 098f4d9 had taken 7 to 9 s and 0.4.0 over 30 s. The cause was not traced; late hand-backs are the likeliest.

## A collapse that was a neighbour

A check of three one-core nodes with 1,200 partitions once failed for 80 s after a burst of writes: 75-90% of the writes were stored, and 15 of 40 calls answered. It had run on a busy machine, on cores that were not its own.
We ran it twice, side by side, at 238 writes a second.

| The three cores | Writes stored, 15-35 s and 60-80 s after the burst | Calls answered |
|---|---|---|
| Had only work of idle priority beside the check | 9,520 of 9,520 | 40 of 40 |
| Also ran three busy loops, from about the time of the burst | 9,515 of 9,521 | 0 of 40 |

Scans run at a niceness of 10, so beside an ordinary program they get a tenth of its share. That reproduces the lost calls, and it is why a node needs cores of its own. The lost writes were hardly reproduced; that run had offered 373 a second. Nothing was changed.
