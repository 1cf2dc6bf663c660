# Results at their true size

**The problem.** At 2,000 calls/s a gateway keeps 173 M results and 5.2 billion keys. The keys took 90 bytes each, and their filters 6.5 GB against a cache of 256 MiB, so a look-up of a new key reads the disk. Each call made four
of those: one before the handler, and one on each replica as it applied the publication. The log holds nine minutes, and a gateway that was away for longer needed a copy of everything, over 500 GB.

## Options

| Option | Outcome |
|---|---|
| A store of our own, with results in segments and keys in sorted runs, which peers copy file by file | Not built. It would repeat all that was learned about RocksDB's erasures, full disks and damage, and a new key still costs one read |
| All filters in memory | 6.5 GB, and more with the rate |
| Column families for keys and for results | Not built. Without a log they need atomic flushes, and scans would have to merge them |
| **Short keys, one look-up, and copies of what a replica lacks** | chosen |

## Short keys

An expired key gets `410` whatever its request was, so the fingerprint moved into the result, and 12 bytes of the hash name the key. One group's share, 216 M keys and 7.2 M results, takes 8 GB, where the earlier layout was
calculated at 24 GB before compression. The old records are not rewritten. A group looks for them second, and only while it has any.

## One look-up

The leader's publication says after which entry the key was free. Each replica keeps the last few thousand keys in memory, and reads the disk only if the key is among them or the look-up is older than they are. The hint is
dropped when a result is handed to another leader or replayed from an archive, where that index could be of another log. Two other reads went too: that of the record which shows that the store has not vanished, now made only after
a removal, and that of the result of a call whose key is free. In profiles at 10,000 calls/s on a shared machine, the first look-up fell from 13.4 µs to 5.5, and applying from 24 to 13.

## Catching up

Results lie in the order of calls and now hold their keys, so most of what a replica lacks is one range. Calls publish out of order, though, and erasures reach anywhere. A journal of every change would cost another insert for each call.
So only *late* changes are noted, by a rule that depends on nothing but the newest call ([the format](../docs/internals/formats/results.md#catching-up)).

| What went wrong | Found by | Now |
|---|---|---|
| A gateway took its first group back while it loaded the others. The loader, at the lowest priority, held RocksDB's one writer for 12 s, and 971 calls were refused | the benchmark, on a busy machine | It leads no result group until all are loaded, and loads 128 records at a time |
| A store that was ahead of its replayed log asked for a whole copy, to be safe. After a restart that is common | the benchmark: dumps of 450 MB | It drops the range that the copy replaces |
| The copy lacked its last file | the property test | fixed |

## Measured

`bench/result-stores --one-in 48`, which is half of one group's share, with three gateways of two cores at 2,000 calls/s on an otherwise lightly used 32-core AMD EPYC virtual machine. One run: a gateway that was killed and stayed away for
75 s, its part of an hour, led again 6 s after its start. It was sent 83 MB of a store of 4 GB. None of 240,799 calls missed, and p99 was 28 ms.

With all three gateways on one shared core and a whole share, the core was full, a third of the calls missed, and the gateway had not caught up after two minutes. Copies are made at the lowest priority, so they need some idle time.

**A call on full stores costs 1.28 times as much, against a target of 1.2:** 608 µs of the three gateways' CPU against 475. That is one run of 150 s with `--one-in 120`, from a cold page cache, with both clusters side by side on four cores
of a busy machine. The full one missed no call. The empty one missed 2.6%, all in the five seconds in which the other's oracle ran on its hosts' core. The difference was not profiled. The likely part is that each flush spans all keys, so compacting it rewrites the whole level below.

The first attempt gave 2.6 times (2,232 and 2,327 µs against 834 and 888). It had also cut the log to a 48th, which makes checkpoints flush that much more often. So a small `log_keep_bytes` is probably dear for a full store.

## Compactions

Runs of a minute or two flatter a full store: at 2,000 calls/s, level 0 is compacted about every two minutes. One pair of 60 s with `--one-in 60` gave 582 µs against 576. So `fill_results FOLDER 1440000 43200000 2500000` does the
store's part of 21 minutes of calls, on a 120th of the full size. These are µs of one replica's CPU for a call, from single runs on a busy Intel Xeon virtual machine, with the files in memory.

| | Looking up and writing | Flushes and compactions |
|---|---|---|
| Before | 30 | 53 |
| A first level of 64 MiB, not 256 | 26 | 46 |
| Files that end where a group's results begin and end | 28 | 36 |
| **Both** | 31 | 21 |
| Both, for the first million calls of an empty store | 20 | 9 |

Results are nine tenths of a call's bytes and arrive in order, but they shared files with the random keys, and so were rewritten with those in every level. Alone in a file they overlap nothing, and RocksDB only moves it down.
That gives what column families would, with one memtable and one scan. The price is 460 files in place of 99.

Three replicas thus add about 160 µs to the 576 before, which is 1.28 times as measured above, and about 70 µs now, or **1.12 times. That is calculated,** and leaves out the reads of a disk and the two further levels of the full size.
With `--one-in 60` and before this change, a gateway that was away for its part of an hour led again after 22 s and 85 MB, and none of 210,499 calls missed.

Not measured: the sweep of forgotten keys, which begins only after 30 days; the compactions of the deepest levels, which are too rare for a short run; and an absence at the full size, whose 3.5 GB take at least 55 s
at `snapshot_bytes_per_second`. A gateway that is new, or was away for longer than `result_retention`, still takes a whole copy.
