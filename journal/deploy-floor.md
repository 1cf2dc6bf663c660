# An acknowledged deploy must hold everywhere

**Problem.** The fault run's `deploy` check failed. A deploy was acknowledged during a split of six nodes against six, and a
coordinator on the other side, which had not heard of it, ran the old version for later calls. The manual had admitted that as an exception.

| Option | Why not, or why |
|---|---|
| Wait for every node | One dead node would stop all deploys. |
| Leases on the catalog | Safety would rest on clocks. |
| Each call, or each new coordinator, asks the catalog's leader | Calls would stop with the catalog. |
| A floor in every result group, checked at every publication | Right, but each deploy would restart all running calls. |
| **The same floor, read at acceptance** | Chosen. Every result passes through one of these groups, so no coordinator can get round it. |

The first four were judged by argument, and not built.

A floor is acknowledged after its leader has applied it. So a leader that has applied an entry of its own term knows, when it accepts
a call, every floor acknowledged before then, unless it has been deposed. If it then commits the result in the same term, it was
not. Such a result needs no check, and a deploy costs running calls nothing. Any other result carries its catalog version, and is
refused at apply if that is below the floor; the call then starts again at the leader. That takes a deploy and a change of leader
within one call. A refusal that is not retryable, such as an unknown route, now passes a fence for the same reason, also without a key.

A coordinator below the floor fetches the catalog from any node, so it does not need the catalog's leader.

**A first version made a new leader's calls wait for a fence.** A scripted case, whose new leader has a stalled apply thread,
then got no answer. The wait also added a round trip to each failover. Now the fence runs beside the calls, and those accepted before
it passes take the check at apply.

**The price.** A deploy needs a leader in all 24 result groups, and otherwise gets `503 not_everywhere`.

## The other changes

| Change | At a node that missed it |
|---|---|
| A removed service | As a deploy. A repeated removal raises the floors before it answers `404`, since the first may have been cut short. |
| A dropped table | Partitions already refused its id. It now raises the floors too, so that no call plans with the old tables. |
| An added column | A write already asks for a fresh catalog before it refuses or ignores a column. A key read takes its columns from the partition's leader, behind the fence. |
| A revoked token or right | Closing this would need all 1,200 partitions, since writes pass no coordinator, and a revocation must work during an outage. So the answer names the nodes that have not heard. |
| The same, used for a change | A request sent to a cut-off node waited there for up to 20 s, and could make a new token once the cut healed. Changes are now authorised on a fresh catalog. Found by reading. |

The simulator gives each deploy an artifact of its own and checks every result against them. `tools/check-planted` leaves the floor at
zero, to show that this check fails without it.
