# One long record of a source made a partition unreadable on every replica

**Status:** Fixed.

**Found by:** the guards tester, and the limits tester with a topic of 512 partitions.

**How it showed:** After `follow` of a folder with a path of 4,075 bytes, all nodes logged that a block cannot be decoded, and every table
got `503`.

**Cause:** The answer to `TakeFeed` is the whole record, and was remembered as one string. Its writer had no limit, and the reader of blocks
one of 4,096 bytes. A partition's note of 512 lanes' positions could pass that too, which stopped every replica at the same entry.

**Fix:** A table's shape has the limit of its strings, and a partition's own tables allow 64 KiB, so struck blocks open. A long answer is
remembered without its record, which keeps new blocks readable for 0.7.0. From level 2 on a record may take 32 KiB, which holds any
positions of 512 lanes.

**Test:** `LongRecords.*` in `partition/long_records_test.cc`.

**Cost:** One field in `UseSources`, at level 2. Until `upgrade finish`, a record above 4,096 bytes is refused, and a node that still runs
0.7.0 can be struck until it is upgraded.
