# Commands that outlive their state

Five faults were found from outside, all with default settings. A drop that lay in a paused node's socket erased the table that was created
next. A write came back 40 s later, after its row had been deleted. Rows expired by a retention that had been switched off. Two wrong clocks
of four dropped 83 of 120 fresh rows. A revoked token worked for as long as two nodes ran without the catalog.

The fault run missed them because its clients never gave up on a request and then undid it, it had no table with a retention, and its
checker excused the nodes that an answer called `unheard` or that ran on an old disk, which it no longer does. The cases are now in `src/sim/stale_cases_test.cc`, and those that need real sockets in
`tests/access/test_stale_requests.py`.

## Every command, and what makes a late copy harmless

| Command | Before | Now |
|---|---|---|
| Define or drop a table, put or remove a principal, revoke, remove a service, drain | A random id guarded one node's resends, and no client's | The client's key, in the catalog. Final refusals are kept too, or a drop that got `404` would hit a later table |
| Deploy, rollback | Each copy made a version. One could go live minutes after a later deploy | The key, which also returns the first version. A slow deploy checks that the service is unchanged |
| Make a token | Each copy made another, which nobody knew | Under a key, the token is derived from the nodes' secret, the key and its stored time of creation |
| Declare a disk lost | It spoke of whichever disk was on record when it was committed | The key, and it names the disk that was on record when the node was found silent |
| Any change | It was made even if its token had been revoked since it was accepted | It carries its token's hash and rights, which the catalog checks |
| Write, delete | If its table had been dropped, it moved on to the next of that name, where its key means nothing | It is refused if the node learnt of that table over a second after the write arrived |
| `ExpireRows` | It named only the table | It names the table's version. A change of retention is in every partition's log before its `200` |
| `PutTable`, `DropTable`, `FinishTableJob`, `Govern`, `JoinNode`, the steps of a restore | Ids, versions or step numbers | The same; nothing was found |

Keys are kept by count, 4,096, and not by time, since every node stores the whole catalog with each version. A copy that is older than its
deadline is refused anyway, so only a client's own very late retry can miss its key.

## How long has a request waited?

| Option | Finding |
|---|---|
| `SO_TIMESTAMPNS` | Tried on two bytes sent 2 s and 1 s before one read: it gave 1.03 s, the age of the last. It is also on the wall clock, which may step |
| `tcpi_last_data_recv` | Monotonic, but also of the last data. The rest of a large body arrives after the pause and makes it look new |
| A deadline from the client's clock | Needs synchronised clocks |
| **When the loop last looked** | Chosen. Bytes that a poll finds had not arrived at the poll before, and no loop now sleeps longer than 100 ms. It costs no system call |

The bound is cautious: a request that arrives at the end of a 40 s pause is taken to be 40 s old, and gets a `504` that may be retried. Time that
a slow client takes is not counted.

The same wait can happen between nodes, for instance on a paused follower that passes a detour on. Dating each hop would miss the time in the
sender's own buffers. So a proposal carries its deadline on the *receiver's* clock, worked out from the receiver's last answer. The first
proposal to a host must first ask for its time, at the cost of a round trip. Letting the host refuse that proposal instead was simpler, but sent a large write twice. An entry that is already in a log may still commit late, but never after a later one.

## Expiry

The median of the nodes that answered became the time that more than half of all nodes have reached. That alone fails when all clocks jump
together, as they do with one bad time server. So the catalog holds a time that advances at most as fast as a monotonic clock. A node cannot tell a
stop of a week from a jump of a week, so both leave expiry behind until `accept-time`. Keeping rows too long can be mended, and dropping them cannot.

## Revocation

| Option | Why not, or what it costs |
|---|---|
| Ask the catalog for each request | Every call would depend on one group's leader |
| Answer `200` only when all nodes have heard | One dead node blocks it for ever, and an old disk brings the token back |
| **A lease of 45 s on the copy** | Chosen. With a node down, the `200` takes 45 s, and a longer loss of the catalog stops calls |

Having each node renew at the leader would have connected it to all nodes. A sweep cannot renew a lease by its arrival either, as it may have lain
in a socket. It renews from the node's answer to the sweep before, which provably came before its fence. That adds no message.

A node that starts alone cannot tell whether it missed a revocation or is the last one left, and then its operator needs `status` most. So the
cluster's state and the metrics need no lease. `declare-lost` may be what ends the outage, so it asks half of the nodes instead.

The first fault run after this broke `detour` 8 times in 1,032: a grant that took nothing away waited behind a revocation of the same
principal's token. A grant now waits only for rights that were taken from that principal.
