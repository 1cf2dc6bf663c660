# Forming and joining a cluster

**The problem.** Three nodes with empty disks cannot tell a first start from a start after a wipe. If they form a cluster
by themselves whenever enough are empty, two wiped nodes and a new one make a second cluster beside the first. The options
were weighed by argument; none of this is a matter of speed.

| Option | Why not, or why |
|---|---|
| A list of founders in each node's settings | A wiped founder founds its groups again, and votes with a forgotten log |
| Form when `expect = N` nodes have met | The same second cluster, whenever N empty nodes meet |
| Start one node, and let the others join | Safe, but every replica is then made by a move, throttled to four a node, and the ring of copysets is never laid |
| **An explicit `init` that fixes a genesis** | Chosen. It happens once, on an operator's word, and names each founder's incarnation, so a wiped founder is a newcomer |

**One write decides.** `init` claims every founder and then installs the genesis on the one with the lowest id. The claim
lives in memory. It makes a node refuse a genesis that was already on its way, which closes this case: the first founder
stores genesis G, sends it to the second, and is wiped; a new `init` finds nobody formed; the second receives G late. Full
two-phase commit would need durable promises and a way to abort them. A count that differs from `--nodes` is refused, so
that two runs cannot pick overlapping sets. The tests race five `init`s, cut the power at 60 moments and wipe the deciding
node at 40.

**The first admin token is derived from the secret.** A random one is lost if the command dies between the cluster's
forming and its printing, and then nobody can get in. Whoever has the secret can join as a node, so nothing is given away.
At first it followed from the secret alone, and a new cluster with the old secret took a token that the old one had revoked. Now the cluster's id
goes into it. That id is drawn after the request has named the token's hash, so the genesis holds a stand-in, and two ordinary changes of
the catalog replace it. A new random token for each repeat would have made the secret a way in that nobody could revoke.

**An earlier incarnation is admitted again.** An old disk may hold an incarnation that the catalog has replaced. It could
be made to wipe itself, but it may be the last way back to a majority, and the rule for old disks already makes it safe.
A join names the incarnation that it replaces, so a delayed one cannot undo a later one.

**`declare-lost` goes round the catalog.** After a power loss the catalog's own replicas may be the ones that wait for the
lost disk. The declaration is therefore swept to the nodes first and committed second.

**Drained nodes are not counted as lost.** It would end some waits, but two former replicas that both came back on old
disks could then elect a leader in a configuration that the group left long ago.

**Sweeps, not heartbeats to the leader.** With a report from each node, the leader of 1,000 nodes takes 1,000 messages a
second, a tenth of a small machine at the starting design's 100 µs each, and holds 1,000 connections. Gossip is flat, but
cannot tell when a change has reached everyone. One sweep through √N relays does both. Counted in the simulator, without
Raft's own traffic (`cluster_test --gtest_also_run_disabled_tests --gtest_filter='*Scale*'`):

| Nodes | Messages a second: mean, busiest node | Bytes a second a node | Bytes a node for one deploy | Whole catalog |
|---|---|---|---|---|
| 12 | 2.0, 13 | 71 | 178 | 0.8 kB |
| 100 | 1.9, 12 | 89 | 257 | 4.9 kB |
| 300 | 1.8, 17 | 88 | 303 | 17 kB |
| 1,000 | 1.8, 30 | 90 | 307 | 59 kB |
