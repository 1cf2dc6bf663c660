# A borrower's windows

## The problem

[On 300 machines](month-on-300.md) three well hosts were last in 31% of the slowest calls. Each had borrowed leaders. A [kept window](kept-windows.md) is of one set of partitions, so a host that gained one added up all its windows again, in all its partitions: 100 to 400 ms of CPU at once, and with a year of rows some thousand reads of its disk.

## The options

| Option | For | Against |
|---|---|---|
| The coordinator asks for a borrowed partition apart (2e2ceddf) | No new way to add up | A second subrequest in every wide call, for as long as the loan lasts. It tripped two fault tests, and was taken out |
| A window for each partition | It serves a lender too | Every call of every host adds four sets of cells, and windows take four times the room |
| The host keeps its own window and the borrowed one apart, and joins them in each call | Its own windows never go out of date | Two moves and a join in each call, and opened keys that span both |
| **The host copies its own window, moves the copy, and adds the new partition to it once** | Later calls cost what they always did, and the coordinator knows nothing of it | The original rests meanwhile, and is of no use after a loan of over five minutes |

The last is two known steps on shards that do not overlap: a move and a first reading. Sums add, the higher of two settled peaks stands, and a local top gets an empty group of cells. Open buckets are closed, since their keys lack the new rows.

## What it gains

By calculation a host of four partitions that borrows a fifth does a fifth of the first readings that it did, plus a move of about 10 µs each. It reads the disk only for that partition. A second loan starts from the windows of the five.
**That gain is not measured.** With a year of rows on 300 machines, 82% of the peak was on time just after a restart with it, and 84% before without it. There the new partition's own first readings [wait for the disk](bugs/a-cold-taker-makes-calls-late.md).
A call for all of a host's partitions may also start from the window of a call for at least half of them.

## What is left

**A lender still adds up its remaining partitions again.** To subtract the lent one, it would need that replica's version in a subrequest that does not name it. And buckets are upper bounds, of which one cannot be taken from another. It gets its windows back with its leaders.

## The test

`SumRunner.WidenedWindowsAgreeWithAScanThroughChangesOfRowsAndLeaders` runs eleven functions on 33 seeds as two hosts that pass partitions to each other, beside writes, deletes, merges, restores and damage, and compares each answer with a scan.
It fails with each of three faults that we planted: losing the moved peaks, losing a group of a top's cells, and keeping the old cells after a move that met no row.
