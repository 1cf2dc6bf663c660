# Slices: a year for the price of an hour

At dd4aff7 one core with a host's share of the ledger did not hold 8 calls/s of long windows ([the runs](history-benchmark.md)). A year cost it 176 ms for a
summary and up to 1,454 ms for a top. Its caches reused an earlier call only if that call's window lay inside the new one, which a sliding window never does.
The target was 2,000 calls/s, or 0.5 ms a call for everything.

Most choices below were made by arithmetic on that host (four partitions, 365,000 rows a day, 51 families, 3.3 replaces a second), and say so. Those
that were measured have their figures.

## What a slice is

| Option | Verdict |
|---|---|
| Prefix sums | Two look-ups for any window, but only sums subtract. Minimums, sketches and the bounds of a top do not, and one correction changes every later prefix. Not built |
| A tree with widths that are powers of two | A calendar day then has two edges. Not built |
| **A tree with the widths of the clock** (fan-out 3 to 6) | A day, or an hour of any time zone, is whole slices, and a year is about 18 of them for each partition |
| Slices on disk | 51 families of a year take 300 MB, which fits memory. Disk would help only a restart of the whole cluster, and needs a position in the log that outlives the process. Not built; it is the first thing to add for that case |

## Whose slices

A partition's slices outlive a change of leader, and a follower can make them. But an order on a host of 100 partitions would then add up 100 times as
many, at 1 to 3 µs each. A host's slices cost the least, and are all lost whenever its partitions change: by arithmetic 12 s of CPU for a year. So a slice belongs to a partition
once it has 32,768 rows of each, and to the host below that. The same class serves both, since a partition is a set of one.

## Staying fresh

| Option | Verdict |
|---|---|
| Mark a slice stale, and make it again from its rows and children | Enough for 3.3 replaces a second. But one erased account has rows in every leaf of its partition, which is 5 s of CPU here, and 2% of rows are late, so a busy host's last hour would never be current |
| Patch every family at each write | Work on the apply thread, for families that nobody is asking about |
| **Keep the changed rows, and patch a slice when it is used** | An order pays for what it touches. A removal is subtracted unless the outcome cannot be told, and only then is the slice made again |

[Table copies](table-copies.md) had rejected subtraction, because minimums cannot be subtracted from and the apply thread would have to decode the rows. Neither held up. A
minimum changes only if the removed row held it. And the journal notes only where a row was, so a scan thread reads it later, in the columns that are in use.

An order may be older than a slice that another has just patched. It then applies the patch backwards, which is the same code with the signs swapped. Retrying on the newer versions
could have gone on for ever on a busy host.

## Tops

| Option | Verdict |
|---|---|
| Whole tallies | 25,000 keys for each day of a partition: 9 GB for the year's 34 families |
| Each slice's own best keys, and one ceiling | A key is exact only if every slice lists it, and the ceilings add up: 72 slices of a month each contribute their largest single amount |
| **One roster for the family, and buckets for the rest** | About 5 KB a slice. Both parts add up exactly |

With amounts of σ = 1.5, a host needs about 150,000 matching rows before its twentieth merchant clears the largest single amount of any other. Below that no bound can work, so
each family learns by the size of the window whether to abridge. A host checks its own bound before it replies. Left to learn from the coordinator's
questions alone, 300 hosts would each have grown bolder until they failed together.

A roster only grows, and a slice records which edition it has. Starting a new roster for each risen key would have cost the whole year's slices every time.

## What went wrong

- **One wild timestamp made the tree infinite.** The size of a slice was estimated as density times length, capped by the rows of the blocks that overlap it. A block with one row in the year 294,000
  overlaps everything, so every empty day on the way looked full and was split. The random test found it in its fourth seed. The density now counts only near the middle half of the rows.
- **A large order waited for its stage's trial, and then skipped the audit of its first reuse.** The audit's own test caught that.
- **We expected the merges to be the cost.** In the first profile they were 7%, and reading rows was 60%: [cold edges](cold-edges.md) and [lists of keys](long-lists.md) each decoded whole blocks.
- **The builder made whole tallies of the entire year.** It remembered one window for each family, the hull of all that had been asked, and a short window that could not be abridged
  thus ordered a year of whole tallies. It now keeps the wishes apart.
- **One-off windows starved the rest.** Class I asks for a new filter over weeks 100 times a second, and each took its turn before a window that thousands of calls were waiting for.
  Windows that are asked for again now come first.
- **Slices that did not fit were made and evicted for ever**, and every retry got a 504. The [differential test](differential.md) found it with a small budget. Such a family is now scanned.
- **A wrong answer, before any release:** an abridged `LocalTop` by `Min` ranked a key that had only nulls first. The ranking of whole tallies had just been mended, and the abridged one had
  a comparison of its own. The differential test found it in seed 20008, and both now share one.

## Where it stood

At 50e48d5, one core nearly held 1,200 calls/s of `share`, not 2,000. [One pass for all families](one-pass.md) has what followed.
