# A write with a key is refused while an unrelated partition is down

**Status:** A limit, which stays: two bodies under one key must meet in one group.

**Found by:** the `storage` tester, at b4b186c.

**How it showed:** With two nodes of five down, 14 of 40 keyed writes to a healthy partition were refused, and no plain one.

**Cause:** A key is claimed in the partition that it hashes to, so that another body under it is refused before any row is stored.

**Fix:** None keeps the promise that a key with another body is refused and stores nothing. Take two bodies under one key, one for partition P
and one for Q, on disjoint nodes that are cut off from each other. If each needed only its own partition, both would be stored. So the two must
meet in one group that the key alone selects, and a write fails while that group is down. Only the choice of the group is free:

| Group | Why not |
|---|---|
| The catalog | every keyed write would pass through one log, and all would fail with it |
| A majority of three partitions | two nodes can still take two of them down, and each write costs three claims |
| The partition of the body's first row | another body selects another partition, so both would be stored |
| None, while the key's partition is down | two bodies under one key would both get `200`, and a repeat after a new column would double rows |

The refusal is retryable and stores nothing.

No scheme with fallbacks does better. Let the nodes of P be cut off from those of Q. In one history the key has just been used for a write to Q, which by the wish needed only Q's nodes. In another it has never been used.
P's nodes have seen the same in both, and must refuse the write in the first and take it in the second.

**Test:** `test_a_write_whose_keys_partition_is_down_stores_nothing_and_may_be_repeated` checks what does hold.

**Cost:** None.
