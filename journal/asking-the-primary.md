# A promotion asks the primary whether it runs

## The problem

Through the archive alone, a dead primary looks like one whose link stands still, whose archive is paused, or whose stop left no mark. A plain `promote` ended after 15 s of silence, and so lost writes or left two primaries. [Waiting for the primary's answer in all cases](bugs/planned-switch-leaves-a-slow-primary.md) lost nothing, but no failover ended without a new flag.

## Choices

| Option | Verdict |
|---|---|
| The primary confirms writes only under a lease from the archive | It ends the loss, but each outage of the archive would stop the payments |
| Refuse after any silence, and name a flag | Every failover script would fail in the one case that it is for |
| Withdraw the mark after a silence | It needs a handshake over a store whose puts can land late, and a dead primary must still be promoted from |
| Ask the primary's nodes | Chosen. It was passed over earlier, since a lost site is as silent as a cut one. But the bad cases have a *running* primary, and an answer proves that. Silence falls back to the old rule, so no failover gets slower by more than 2 s |

| Question | Chosen, and why |
|---|---|
| Which port | The clients'. The peers' needs the other cluster's secret and authority |
| How the answer is trusted | Not at all. It can only refuse or delay, and `--without-archive` overrules it. The request names the cluster, as the address may be another's by now |
| What counts as running | A node that is in touch with most others and holds its lease. So the survivor of a lost majority holds up no failover |
| Refuse or wait | Refuse while nothing is recorded, if the archive answers no look of the primary's in 16 s. After the mark, wait: the primary may have read it |
| A primary that has moved, and is paused | Its addresses are new, so it answers an `inquiry` in the archive. A copy must write nothing there unasked |

## What is left

A primary that answers neither way for 15 s passes for dead. No rule can end after a death and also wait for that one.
