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
The cause of the late misses after a burst of calls is not known. A single second in which one call in a hundred misses is enough to count.
