# Stored sums of large tallies

[The format's page](../docs/internals/formats/sums.md#large-series) says what was built. [The variants](variants-on-sums.md) has the method of the figures, which are single runs on a machine at a load of 60 to 140.

## The problem

[Watched keys](watched-keys.md) bound a top only if some keys lead. Equally busy keys, a ranking that is lowest first or by a ratio, and a top for each group need every key. A series had at most 32,768 cells, so with the slices gone
a year of 200,000 merchants was a scan of 133 M rows. Below that limit it was little better: 8,000 accounts took 36 ms, as a legend costs about 50 ns a cell.

## Options

| Option | |
|---|---|
| Buckets of losses for lowest first | They bound, but the winners are light keys with one large refund, which no list watches. So every call opens buckets and reads its window. Under `amount >= 500` no sum is negative, and they prove nothing. Not built |
| A list that watches all keys | Surveys do not find the light ones, and each edition would travel to all hosts. With 32,768 keys, 14% of the rows would still be in extracts. Not built |
| A tally for each block | A block of 131,072 rows has 96,000 of 200,000 equally busy keys, so it saves nothing |
| A crown | It would spare a year 40 of its 48 stretches, but by calculation take 330 MB of writes for each rewritten block |
| Running tallies alone | They serve a window that was asked before. Every other one costs a scan, 44 ms on average by calculation |
| **A record after every few blocks of a stretch, and a running tally that starts from those** | |

## The roofline

A record of 200,000 keys takes 1 MB, so a byte a row allows one for eight blocks. A cut then lies two blocks from the nearest, which makes 2 M rows for four partitions, or 6 ms. A stretch costs about 0.7 ms more, and a year has 48.
**So a new window of flat merchants cannot cost under 7 ms in this room,** and 2,000 calls/s of `history` have 33 of those a second, beside 100 calendar windows. Halving that time doubles the disk.

## Each change by itself

| Change | Effect |
|---|---|
| Large series | Class G of flat `share`, all from sums: 15.5 ms a call. The scans that ran while the sums were made took 67 to 119 ms a call on time, the making included. The files take 17 bytes a row |
| Keys with under 128 entries are listed apart | By calculation 5 bytes a key in place of 12 under Zipf's law, where one heavy key widens a whole run |
| A running tally starts from them, and remembers its base's best keys | Not timed apart. The mix on half of `share` then had 99.99% of 500 calls/s on time. Before, each call wrote out all 200,000 keys to rank them |
| A family that is large in one stretch tries no further block | The first version made 4,579 passes over 1,016 blocks, nearly all to find the tallies too large. The making took 73 s for the year, and then 40 s for half of it with the summaries and under more load. So no gain is shown |
| Large series are made last | Not timed. On `reports` they had held up the sums of 97% of the calls |
| 48 running tallies of a family in place of 16 | No gain is shown. With 16, starts took 62% of the host at 800 calls/s, and we took most for calendar windows. The one run with 48 was worse, at a load of 190 against 70 |

## What is left

- **Strings gain little.** Each stretch has its own legend of 25 bytes a key, which an order hashes again. One legend for all filters, with its numbers kept in memory, would cut a year from about 110 ms to 30.
- A rewritten block costs its stretch's large series a pass over 32 blocks. The scrub does that once a second for five minutes of each hour, and calls scan that stretch meanwhile.
- A tally with a minimum, a maximum or a sum of doubles has no large series.
- A calendar window needs only its best keys and a ceiling, and keeps 4 MB.
- **Among several hosts a flat top is still a shuffle** of all keys. A round of two million floating bytes from each host would bound most of them, and is not built.
