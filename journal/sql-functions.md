# Zones, functions and statistics in SQL

After [the relational tree](relational-tree.md), four of a risk team's 25 questions still lacked a zone, a difference of times or a percentile, and tools send casts to text, `ILIKE` and `to_char` unasked.
Ordinary statements met limits too: `sum(qty * price * rate)` with six decimals each passed 64 bits, and `max` of half a million UUIDs passed `call_bytes`.

## Functions

- **One operation calls them all,** a value at a time, from a table of signatures. That table checks a peer's plan and converts the arguments. A function of one string is computed once for each code of a batch, and any other once for each run of equal arguments.
  `to_char` is given the start of its finest field's period, so that runs are long. A kernel for each function was not needed: see the figures.
- **A plan carries its zone,** as the changes up to 2128, at 8 bytes each. Later years use a listed year with the same calendar. Cutting the list to the query's window would have given each window another function, and so ended all reuse.
- **Times keep one type.** `AT TIME ZONE` goes in opposite directions for `timestamp` and `timestamptz`. A second type would have made `ts::timestamp` a term, which hides the column from the scan's window and changes the plans of statements that work.
  So the binder tells the two apart by the syntax, and refuses where a name may stand for either.
- **An interval is microseconds.** PostgreSQL keeps months and days apart, which would take three numbers in a cell. Months stay in constants. `extract(day …)` is the one place where days would show, so it takes only a difference of times.
- **Case comes from utf8proc, and regular expressions from RE2.** The C library's locales differ between hosts, ICU's data would be most of the bundle, and `std::regex` can take exponential time.

## Beyond 64 bits

| Option | Verdict |
|---|---|
| 128 bits for all rows | Twice the memory traffic for every query |
| Decide by the types | Any product of two columns may pass 64 bits, so `sum(price * qty)` would have lost its proved top |
| **A host goes over to 128 bits at the first overflow. If a result does not fit either, the query is planned again with it in two halves** | Built. A statement that worked keeps its plan |

The extremes of strings, and the top of a sum that may be null, are such second plans too. The first plans are reused from stored sums, or take one stage, and the second ones do not.

## Variance

It is `(n·Σx² − (Σx)²) / (n(n − 1))` in exact arithmetic, so it is made of sums, and reused like them. Welford's method depends on the order of rows. A float's square is split into its rounded value and the rest, both of which add up exactly.

## Percentiles

The first design pinned each partition's version for several rounds, and started again after a failover. That is not needed. Hosts group by a bucket of the value, and the last round has the count below each bucket, single values round the wanted rank, and all other aggregates.
So it proves the answer for its own snapshot, and earlier rounds are only hints. Hosts hold nothing between rounds. Buckets near the rank are split too, so that writes seldom cost a round.

- Each group has its own buckets, found by a hash of its keys. With one set for all, each group would send its values at every other group's percentiles.
- A null key first had the hash of a zero. The rounds then never ended, which the random comparison found. The answer was never at risk, as the proof goes by the keys.
- The margin of single values round a rank was first fixed at 64. On a loaded machine, writes moved the rank further than that in every round, and the query was refused after 16. Now the margin follows the change of a group's count
  between rounds, and the buckets beyond it grow with their distance, so that the next ones are ready. Under a writer of 2,000 rows a request, 16 of 40 medians were answered before, and all 40 after. Writes that move the rank by more values than a round may send still end in a refusal.
- A first rule sent all values once many buckets were near a rank. It counted buckets of one value, and so gave up just before the end.

## Distinct values

They are counted in 5 or 24 passes, each for one range of hashes. Each pass also adds up the 64-bit hashes of all of a group's values, and the answer stands only if those sums agree. So it is refused while writes change the values, and each pass is a scan.
A shuffle between hosts would need neither, and is the better design. It [has since replaced the passes](sql-for-tools.md#distinct-values).

## Figures

4 million payments, on four nodes of one core each. DuckDB 1.5.1 has four threads on the same four cores, of a machine whose load was 60 on 32 cores. One run, in ms. A warm query's window starts a second later, where it has one.

| | Cold | Warm | DuckDB |
|---|---:|---:|---:|
| Payments within a minute of the card's last, in a week | 208 | 34 | 60 |
| Three percentiles by category, in a month | 96 | 44 | 49 |
| Business days in New York | 18 | 3.7 | 88 |
| Average days to a dispute | 207 | 9.1 | 72 |
| By `upper(left(merchant_id, 7))` | 227 | 3.1 | 166 |
| `ILIKE` | 144 | 2.9 | 104 |
| By `strftime` of a local time | 138 | 4.0 | 728 |
| By two strings joined | 188 | 3.1 | 109 |
| A regular expression on unique strings | 131 | 2.8 | 107 |
| `stddev` of decimals and of floats | 202 | 3.9 | 33 |
| A sum of products beyond 64 bits | 132 | 49 | 92 |
| The median of all rows | 140 | 85 | 199 |
| A percentile of floats by status | 508 | 370 | 150 |
| A percentile of times by network | 512 | 353 | 49 |
| `min` and `max` of 4 million strings | 465 | 395 | 54 |
| 4 million distinct strings | 4,114 | 1,683 | 274 |
| Distinct times by network | 5,867 | 2,959 | 124 |

The last five are far behind. Each repeats a scan, most with a composite key for each row, and the last three first run a plan that fails.

Afterwards, rows of a batch that repeat a composite key were given one code. At 2 million rows, in two alternating runs on the same busy machine, the percentile of floats went from 246 and 320 ms to 98 and 197, and a cold count by three strings from 205 and 268 to 60 and 96.
Queries with few repeats differed by less than the noise, which was a third.
