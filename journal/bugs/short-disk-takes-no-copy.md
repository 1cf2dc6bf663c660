# A full node never heard of a drop, and a repair needed room for two copies

**Status:** Fixed.

**Found by:** the `writes` tester, at b4b186c.

**How it showed:** A node with a full disk kept a dropped table and stayed behind for good. A damaged partition of 288 MiB was never
repaired on a disk with 511 MiB free.

**Cause:** A follower without room gets no entries, and a copy needed its whole size free above the reserve.

**Fix:** A follower without room asks for copies of its partitions, and takes one that is a 32nd smaller, into the reserve. A replica that
cannot go on from its own files deletes them first if it must. So does a sound one, if it has at least two other voters and each says that it
is sound, has room and fetches no copy. Of two that ask at once, neither goes on.

**Test:** `test_a_full_node_hears_of_a_drop_and_catches_up`, `test_a_full_node_hears_of_a_drop_that_leaves_more_than_its_reserve` and
`ShortCopies.ADamagedPartitionIsRepairedOnADiskThatCannotHoldItTwice`.

**Cost:** While a node is full, its leaders make a checkpoint of each written partition every 10 s. A partition has one copy less while it is
replaced.
