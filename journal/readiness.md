# Readiness of a node that is cut off

Once a node had caught up, `/readyz` looked only at its own copy of the catalog. A gateway that was cut off stayed in its load balancer and failed every call.

| Sign of a cut | Why not, or why |
|---|---|
| Its partitions have no leader | a gateway has none. But a host whose partitions have leaders need not ping, so a late sweep opens no connection |
| No sweep from the catalog's leader | every node would leave at once when the catalog loses two replicas, though calls go on |
| No other node answers | the nodes of a zone that is cut off still reach each other |
| Ping every host | 90,000 connections among 300 nodes at each election of the catalog |
| **No sweep, then no majority of the catalog's replicas, then none of 31 hosts** | sends nothing while all is well, and during an election only gateways send the first pings |

The three steps take 1.1, 0.2 and 0.6 s. Pings use the consensus lane, a late answer still counts, and a node whose own timer was late starts again, so load does not
make it flap. A minority that holds most of the catalog's replicas, or a host in it that still has leaders for most of its partitions, takes itself for the cluster and stays ready.

**The fault check found 2.1 s.** Three of 21 cuts of real hosts took over the promised two seconds. A host that looked at its partitions just after
the cut still knew their leaders, and took that as good for a whole sweep. The test had cut at one moment only. It now cuts at 50, of which six failed, and
known leaders vouch for 300 ms.

## Warming had no single bound

The short fault run failed on a busy machine, in 2 of 16 tries: a restarted node had caught up and led partitions, but stayed unready for over 120 s. The manual promised 45 s at most.
By reading, the waits for caches and for coming partitions each had that patience, one after the other, and the reading of hot rows had none. Calls starve all three. They now share one patience, from the moment that the node has all else.
