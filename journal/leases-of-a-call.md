# Leases that know their call

## The problem

Large calls took nodes [past `memory`](bugs/joins-of-windows-pass-memory.md), because merges and joins had no lease, or one that could not be refused.
They had none because a lease that can be refused made a lone call [wait for itself](bugs/scan-waits-for-its-own-call.md): the account could not tell a call's own memory from other work.

## The decision

A lease belongs to a `MemoryAccount::Holder`, by the thread that fills it. Holders form a chain: a scan, its order's windows, and the tallies that its call keeps on the host.
Steps that run side by side are not in each other's chain, since one can wait for the other.

| A lease does not fit, and | Outcome |
|---|---|
| its chain would pass 11/16 of `memory` | The order tries one worker, then a plain run, and then gets `422`. A stand-in says `503` |
| other work holds under 1/16 | It is granted, as far as the node's measured share goes |
| otherwise | `no_memory`. The order drops its windows, and waits until what it wanted is free |

Orders reserve what they expect to need among themselves, in `WindowRoom`, and not in the account. An empty reservation passed for resident memory there, and its own order could not use it.
A call with several orders on a host can hold one's tallies while another waits. It gives up if a call with an earlier deadline waits too.
New orders do not pass a refused one with an earlier deadline. At first only refused orders heeded that, and four calls that were retried at once starved each other.

One call over twelve windows of keys of 100 bytes, on a node of 512 MiB, in one run each. The limit of 11/16 lies about where the node used to pass its memory.

| Keys | Before, and its peak in MiB | After |
|---|---|---|
| 600,000 | `200`, 462 | `200`, 420 |
| 680,000 | `200`, 489 | `200`, 411 |
| 730,000 | `200`, 519 | `422` |
| 800,000 | `200`, 538 | `422` |

## Options that were not taken

All by reasoning, and none was measured.

| Option | Why not |
|---|---|
| Decide after a refusal whether anything else is leased, as before | Other work may have ended in between, and unleased memory passes for the call's own. Both gave a wrong `422` |
| Keep the windows while waiting for the join | Two orders can wait for each other |
| Give each of a plan's orders its share of `memory_bytes` | It refuses calls that a large node has room for |
| Lease every running tally for each call that uses it | The hundreds of calls that share one would be refused |

## A wrong guess

We expected the joins to be all. With them leased, a lone call still went from 408 to 783 MiB within milliseconds: its shuffle, whose slices all ran at once.
And the cache of running tallies was not enrolled in the account. Its 160 MiB passed for other memory, so after one answer a like call got `503` on an idle node. It now shrinks like the other caches.

## What is left

- If memory without a lease stays above 3/16 of `memory`, a call just under 11/16 gets `503` for as long.
- A coordinator's and a relay's merges are bounded by the call's caps and by admission, and have no holder.
