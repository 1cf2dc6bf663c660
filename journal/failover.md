# Failover

A wide call touches every node, so a failover has to fit well inside 800 ms. Figures are from `replica_bench`, in
simulated time, with 0.1-0.5 ms a hop and up to 0.5 ms a sync: from the fault until every group of the node has a leader
that can serve.

| Fault | 12 nodes, 100 groups led | 300 nodes, 4 groups led |
|---|---|---|
| Kill, idle | 4 ms | 4 ms |
| Pause, idle | 205 ms | 205 ms |
| Pause, under writes or fences | 254-275 ms | 265-274 ms |

A pause is noticed 250 ms after the last message, which on an idle node may be 50 ms old already. On 12 real nodes at 100
calls/s, one kill missed no call.

**Two followers do not notice at the same moment.** The first one's pre-vote is refused by the other, which still hears
the leader, and a retry timer would add 100-200 ms. Remembering the refused request was the first idea, but a stale one
from the last boot would then delay every later failover. Instead the second follower stands when it does notice. The
first either grants that, or answers with its own request, which now succeeds. Equal logs are decided by the order of
the voters, on the first try only: the preferred one may be unable to reach a majority. The tests ask for exactly one
election a group, over 30 seeds of each fault.

**A reset is not undone by stragglers.** Messages that a killed process had already sent can arrive after its connection
broke. Only an echo of a round from after the suspicion ends it. The suspecting node asks for one at once, so a
connection that merely broke costs a round trip.

**Hearing a peer is not enough.** If A cannot reach B, and C cannot reach A, then A hears B and C hears A, and nothing
commits. So a peer whose echo has not advanced for 500 ms is suspected too. That limit is twice the other because two
heartbeats' phases add up in an echo.

**A paused node blames no one.** When the heartbeat timer is late, the lateness is credited to every peer. Pre-votes
alone protect a leader from one paused follower, but not from a pause of the whole machine.

**Slow disks.** A replica does not campaign while it has unsynced state, and the wait doubles with each election that it
starts and does not win. Pre-votes keep their pace of 100-200 ms, so a healed cut is noticed quickly.

## A zone, slow disks and short stalls

On 300 machines the loss of a zone cost 3-4 s of calls, and elections were the suspect. They are not. With 1-4 ms a hop and up
to 3 ms a sync, `tallysim --zone-loss 300` has every group led 60 ms after a kill and 280 ms after a power loss. No call failed,
the slowest took 310 and 576 ms, and the busiest host sent 15-30% more messages in that second. On 24 real processes, killing or
pausing eight missed no call at 150 calls/s, and the next second's p99 was back to normal. That trial had few calls and no client that repeats them, and
the remainder was put down to cold caches. [A closer one](zone-loss.md) found two other causes.

`replica_bench faults` gives the longest time for which some group passes no fence, as the median and the worst of 30 seeds:

| Fault, under writes | Before, ms | After, ms |
|---|---|---|
| Kill | 20, 40 | 20, 40 |
| Pause | 270, 300 | 280, 300 |
| A log that stands for 1.5 s | 8, 8 | 8, 8 |
| A pause of 230-300 ms, and a peer's log stands | 280, 510 | 270, 480 |
| Kill, with syncs of up to 150 ms everywhere | 990, 1,380 | 570, 770 |

Once, with no fault injected, one host's partitions had no answering leader for a second. The cause is still unknown. These
ways for one slow disk to cost that much were found and closed:

- **An election slower than its retry timer started over**, and threw away the votes under way. Votes now count during the next
  pre-vote, and the timer starts when the requests leave.
- **A result group's leader whose log stood** held its calls for 2 s, and so did a new leader before its first commit. They now
  resign once a majority has synced more than they have for 250 ms. That evidence keeps a disk that all nodes share from causing elections.
- **A hand-over to a node whose log stood** deposed the leader and elected no one. Such a node now declines.
- **A fence waits for the apply thread**, which on one core also served the followers, one task at a time, and whose reads
  could wait for the file system's journal to note their time. Followers now have a task of their own, and files are opened with `O_NOATIME`.

A leader whose own apply waits for a read still holds its fences for that long.
