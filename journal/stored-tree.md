# The stored tree

At b837c4a a host with its share of the ledger spent 552 µs on a call, needed 130 s after a restart, and lost its caches at each deploy and each change of its partitions.
It had two of them, [slices](slices.md) and [table copies](table-copies.md), each with its own families, log of changes, sorted pages, abridged tops and warming.
The aim was one structure, on disk, at 80 µs a call.

## What a slice is of

| Option | Verdict |
|---|---|
| A stretch of time, as before | It is valid only at a position of a journal, which ends with the process. Stored, it would have to name every block that overlaps it, and one block of corrections overlaps 120 days and changes all the time. Not built |
| Prefix sums over a partition's rows, as in the prototype | One late row or merge shifts every later prefix, and minimums and the bounds of tops do not subtract. Not built |
| **Rows of one immutable block, and groups of blocks** | The name says what it is of. Late rows, merges, expiry and restores need no code, a stale file is harmless, and an order on an old version is no special case |

Groups end where a block's checksum has enough zero bits, as in a skip list. Numbered groups would all change whenever a block expires or is merged. A block of
corrections stays outside the groups, or no window would contain its ancestors.

A calendar day is no longer whole slices, and has two edges in each partition like any window. In return no time zone is special, and the sum of a window that repeats is kept anyway.

## Tops

[Slices](slices.md#tops) rejected "each slice's own best keys and one ceiling", because "72 slices each contribute their largest single amount". That was wrong: the largest amounts are among
the listed keys, and the ceiling is the 257th sum. Under Zipf's law the ceilings add up to about an eighth of the twentieth total. So rosters, their eras and editions, buckets and seats all went, and a
slice needs nothing beside itself, which is what lets it be stored.

What a roster did give is that an absent key is known to be absent. Under a filter that passes one row in forty, a winner is missing from some blocks' lists, and one such block makes it inexact. Two rules mend that.
A new slice also lists the leaders of its family's largest recent slice, and a key that might win is looked up in just the blocks that do not list it.

Each key counts its entries. Before, a subtraction failed if it might have taken a key's last row, which in a sliding window it does all the time.

## Many small partitions

A visit to a partition costs 3 µs or more, so a host of 100 cannot add up its partitions' trees in the 100 µs that a table copy took. Something has to span partitions. It is now only
what is cheap to lose: the sums of recent windows, and sheets. A sheet that is sorted by a filtered column is sliced by position, like a block. So a threshold needs no cut, no band and no
family of its own, which is where [the last attempt](short-windows.md) lost: there 250 families each read their own window.
