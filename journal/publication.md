# Storing and expiring results

**The problem.** A day at 2,000 calls a second is 170 million results, and a month is 5 billion keys. The starting design
swapped each result for a tombstone with a log entry. That is a read and two writes for every call, a day later, on the
thread that applies new publications. It also left a hole: once a result without a key had been deleted, a late duplicate
of its `Publish` would store it again.

## Expiry

| Option | Cost of expiring n results | Why not |
|---|---|---|
| Swap each for a tombstone | n reads, 2n writes | the cost, and the hole above |
| A timestamp in each record, and a compaction filter | none in `apply` | needs RocksDB behind the store's interface, so the simulator would test other code; the same hole |
| **Two marks in the order of call ids** | one range deletion | chosen |

These were compared on paper; only the last was built. Call ids rise within a group, so results are stored in the order of
their age, and the record under an idempotency key already is a tombstone. "Expired" is then a comparison with a mark, and
the same comparison refuses a late duplicate for ever, with no record of it.

Ids are given out at acceptance but published at completion, so a slow call lands below newer ones. A mark that had only
noted "the highest id at time t" would expire it early. The ladder in `retention.h` lowers its rungs when that happens. The
price is that a call which outlasts the whole retention cannot publish, and that an old id which never published gets `410`.

## The clock

Wall-clock stamps would let one step of a leader's clock expire everything. Leaders propose monotonic intervals instead.
Three ways in which those could still run fast were closed: an interval never spans two terms; the next starts when the
last was applied, not proposed; and a result is not credited with the interval in which it was published.

## No second log

With RocksDB's log off, a crash leaves the store anywhere between the last checkpoint and the last command. `AgeResults` is
not idempotent, so the store records its index and replay skips up to it. That also means that a dump needs no pinned
snapshot: one that is ahead of its checkpoint is just as good.

The dangerous state is a store that is empty without anyone knowing, for example after another group's read found damage
and the shared database was set aside. Checking the progress record is not enough, since the next write would put it back.
So one record is written only into an empty range, and every read and write checks for it afterwards.

## Measured

`os_bench --benchmark_filter=publish`: 2 million look-ups of a new key, each followed by its publication with a 490-byte
body of random digits, in batches of ten, with a flush every 20,000. One group, on a shared 32-core AMD EPYC virtual
machine with a load average of about 14.

| | |
|---|---|
| Elapsed, one thread, making the commands included | 19 µs a call |
| CPU, flushes and compactions included | 27 µs a call |
| The longest `apply` | 8.4 ms |

So 10,000 calls a second cost a replica that holds every group about a quarter of a core. Stores larger than
`result_cache_bytes` can hold filters for (about 100 million calls) were not measured.
