# The status without a lease

**Problem.** A node without a lease opened `/v1/cluster` and `/metrics` to a principal's token once half of the nodes had shown their catalogs. An old copy of a disk counted among them, so
[a revoked token got in](bugs/old-copy-shows-the-status-to-a-revoked-token.md). This was the third hole in that rule, after a lone node and an empty disk.

**Decision.** These two paths follow the rule of all others: no lease, no principal's token. The monitoring token and the secret open them, since neither rests on a catalog. 305858cc is the last commit in which nodes vouch for a token there.

| Option | Drawback |
|---|---|
| Count no node that has rebooted without proof | After a power cut it refuses just as much, and needs a new field |
| Count no node whose log falls short of its boot memory | It misses every copy that comes with a reboot |
| **No vouching** | Scrapes under a principal's token fail after 45 s without a leader of the catalog, and at once on a node that starts then. The manual now scrapes with the monitoring token |

`status --dir` turns to the secret after a second, and `cluster up` waits under the monitoring token, so that it can say which groups have no leader.
`declare-lost` keeps its own check, as it needs the secret anyway and must know who asks.

**Tests:** `tests/access/test_revocations_that_a_node_missed.py`.
