# After its end, a topic that 0.7.0 began doubles its rows

**Status:** Fixed

**Found by:** the reviewer of the second fixes.

**How it showed:** A count of time was in the primary key, with `--timezone=Europe/Berlin`. After an upgrade, `--end` and the same command,
each row was there twice, an hour apart.

**Cause:** The mark of an ended source keeps its options, but not that an old release began it, which read such keys in UTC.

**Fix:** The mark keeps that, and the next source of the name reads its keys in the old way. `source forget` of the mark, or `--copy-again`, ends it.
In a table without a key, the old digests would let a topic that was made again overwrite rows. So there the command refuses to double them until the mark is forgotten.

**Test:** `tests/upgrades/test_old_feeds.py`. The refusal has no test.

**Cost:** Two more entries in the mark's options.
