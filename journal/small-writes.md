# Small writes: fewer messages and syncs

20,000 rows/s in bodies of 100 are 18,000 entries of one row. Each cost two appends, two acknowledgements and three syncs,
less what happened to share a turn. Some 60% of the profile is the kernel, waking threads and sending, so the counts matter
more than the work for a row.

Two shapes, on four cores of a busy Zen 5 virtual machine, with one call a second beside the writes:

- **Small hosts:** 24 one-core nodes and two gateways, 96 partitions, 1,500 rows/s in bodies of 8. A leader gets about 60
  entries a second, one at a time, as on 300 machines.
- **12 nodes:** 1,200 partitions and the full stream.

For each node and second, three runs of 4 s each, in turn with 04f1846:

| | 12 nodes, before | after | Small hosts, before | after |
|---|---|---|---|---|
| CPU, ms | 170, 187, 161 | 122, 149, 135 | 34, 38, 35 | 34, 27, 28 |
| Consensus writes | 1,016-1,125 | 435-461 | 225-238 | 155-163 |
| Syncs | 334-360 | 220-229 | 120-130 | 86-96 |
| Thread wake-ups | 3,478-3,807 | 2,563-2,658 | 1,046-1,116 | 824-892 |
| Write p50, ms | 5.4, 9.4, 9.1 | 3.5, 4.8, 4.3 | 2.1, 2.5, 2.1 | 2.4, 1.8, 2.0 |
| Write p99, ms | 24, 41, 33 | 10, 20, 20 | 12, 7.3, 4.0 | 10, 3.8, 3.9 |

A bulk load sends every follower its entries at once, as before, and ran at the same rate within the noise.

## What was kept

**A spare follower.** The majority needs one follower, so the other gets its entries with the heartbeat that it was due
anyway, marked as not awaited. It writes them to the log's buffer, shares the node's next sync, and its acknowledgement
rides on the next message. The first follower is the peer that shares the most groups, which on the ring is one peer for all.

- The spare is called on after 15 ms. The late peer then *swaps* with it for 250 ms. Sending to both for that long was the first
  idea, but one late batch in a hundred would have kept a busy node there half of the time.
- A spare's log is often the shorter one, so it cannot win the next election. The other follower now stands as soon as it sees
  that, keeps its last 2 KiB of entries in memory, and sends them without probing first. Failover took no longer.
- After a zone of 8 in 24 was killed, survivors led 5 to 7 partitions each, as before. After it was paused, 4 to 8.
- A hand-over to a spare would have waited for a round trip and a sync. The request now rides on its missing entries.

**The leader's sync waits for company.** A body reaches all nodes at once, and each synced twice: its own entries, then
its neighbour's. The leader now waits for either the neighbour's entries or its follower's acknowledgement, if it has just
synced for a peer and syncs take under 4 ms. On 12 nodes that took syncs from 308-333 a second to 216-224. On small hosts it
took them from 96 to 87, and the median write from 1.4 to 1.8 ms.

**Followers apply every 400 ms**, not every 50, and are told a bare commit index after 200 ms. Apply threads went from 34 to
about 20 ms of CPU a second. A node that took its leaderships back only with nothing left to apply then never did, which
`ARollingRestartMakesNoWriteLate` showed. It now ignores what a follower has merely saved up.

**Zeros ahead of the log's end.** A quiet host grows its log for hours before it recycles a segment, and on a file system with
a journal each growth needs a commit. The starting design measured 0.30 against 0.13 ms. The file system here has no journal
and showed **no gain**: 147 µs of CPU either way, or 162 in one run. So this one rests on the earlier figure.

**A shorter pause between a node's proposals.** After sending to 85 hosts a gateway waited 25 ms. Two bodies of 100 rows
share few of 300 hosts, so by calculation that saved about a tenth of the messages. It now waits as long as the sending takes.

**A partition commits without its leader's sync.** On 300 machines the changes above took a host from 249 to 163 consensus
writes and from 156 to 102 syncs a second, but write p99 stayed at 66-80 ms. About once a second some host had a sync of
20-200 ms, and a body waits for all its leaders. Now the spare is also called on when the leader's own log is late, and two followers
commit. That is safe for partitions alone: their only stored state is a checkpoint, which counts once the log names it, behind the entries
that it covers. A result store could be ahead of the log after a crash. `ALeaderWhoseLogIsStuckResigns` had taken a finished write
as the sign of the resignation. It still does for the other groups, and for a partition it now asks for a new leader within 2.2 s.

## What was not

| Tried | Outcome |
|---|---|
| A leader takes proposals only every 10 ms | On 12 nodes a third fewer syncs and half the messages, but only 2-4% less CPU, and the median write went from 4 to 10-14 ms. Nothing on small hosts |
| Spares in result groups too | At 300 calls/s, a fifth fewer syncs, no less CPU, and calls 0.5-1 ms slower at the median |
| `O_DIRECT` with `O_DSYNC`, in a small program | 105-138 µs of CPU a sync against 147-162, and as many waits. Not worth a second path through the file system |

Applying on the loop would save two wake-ups a write. It was not built: a key check may read the disk. The key check and the
memory of write ids are about 5% of the profile together, and were left alone.

## The gateway's two pauses

On 300 machines write p99 was 52-54 ms. A body of 100 rows has about 85 leaders. If some machine stalls for 75 ms each second, 1% of bodies
wait 40 ms for a leader, whatever the software does. So the rest of the path has to fit in 10 ms. For each leader it has:

| Step | Messages | Waits for |
|---|---|---|
| Gateway to leader | 1 | the proposer's pause after the last body, up to 6.8 ms; the lane's write budget, up to 8 ms |
| Leader to first follower, and back | 2 | the follower's sync; then perhaps the leader's own |
| Leader to gateway | 1 | the apply thread |

By calculation a gateway makes 4,250 writes a second, and its budget allowed 2,667, so it was always in debt. But it writes to one host only 14 times a
second, and a wait of 8 ms merges almost nothing. The budget now charges only a write that follows another to the same peer within 16 ms, and the
proposer pauses only when its messages would take the whole loop.

Measured on two cores of a busy Zen 5 machine, for 12 s each, in turn with the commit before. *Wide* is 48 one-core hosts and a one-core gateway
with 25 bodies of 20 rows a second, which is about as far over the budget. Three hundred machines were not measured.

| | Wide, before | after | 12 nodes at 12,000 rows/s, before | after |
|---|---|---|---|---|
| Write p50, ms | 7.5, 8.2 | 6.2, 4.9 | 7.5 | 6.2 |
| Write p99, ms | 24.9, 24.6 | 14.6, 17.5 | 52 | 30 |
| A node's writes a second: bulk, consensus | 17, 90 | 17, 90 | 223, 291 | 222, 292 |

On 12 nodes nearly every write follows another closely, so the change should do nothing there, and that difference is probably the machine's noise.

**Fewer messages were not found.** A host of 300 leads 57 entries a second. It sends 57 appends, 57 acknowledgements, 57 outcomes and about 50 heartbeats,
and receives as many: 6% of its core at 135 µs each. The first, second and fourth come to about the 163 consensus writes that were measured. These were calculated and not built:

| Design | A host's 221 messages a second become | Against it |
|---|---|---|
| All gateways send on one beat of 20 ms | about 165 | 10 ms more for the mean write, and 20 ms in the tail |
| The follower applies and answers the gateway | about 185 | the leader no longer knows what was acknowledged, so each fence must fetch that |
| Heartbeats to and from a spare at half the rate | about 200 | 0.5% of a core, for a second mode in failure detection |
