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
