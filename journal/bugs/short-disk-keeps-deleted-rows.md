# A node whose disk is below its reserve keeps deleted rows for as long as that lasts

**Status:** Fixed

**Found by:** the `operator` tester, at d7bdfce.

**How it showed:** One node of three was below its reserve, and a row was deleted. It was still in a block of that node after six `scrub_interval`s. A purge failed, as that node never caught up, so it claimed nothing wrong.

**Cause:** A follower without room gets no entries, and so never hears of the delete. It takes a copy only if that is a 32nd smaller than its own files.

**Until 0.6.0:** It had no fix. Taking copies of the same size would not do: the other replicas go on taking rows, so their copies soon are larger and would eat the reserve, and the node would copy all of its data every interval. The failed purge now names the full disk.

**What failed:** 1e843d6 had such a replica delete its blocks after a `scrub_interval`, if all other voters said that they kept theirs. It passed this test. But a full follower hears of no change of members either,
so after a drain it [asked voters that had left](full-node-polls-voters-that-have-left.md), and deleted its replica while a real one was down. It also [copied the rows back](moved-replica-keeps-deleted-rows-beside-a-full-disk.md).
A copy of acknowledged rows is worth more than an erasure that a purge reports as failed, so the change was undone. A second attempt would have to take the voters from the source's configuration.

**Fix:** After a `scrub_interval`, or for a purge, the replica takes a copy that is no larger, or else [gives up its files](../erasure-on-a-full-disk.md) and keeps the copy's position.

**Test:** `tests/erasure/test_erasure_on_a_short_disk.py` and the cases of `FullFollower`.

**Cost:** A partition that has grown has one copy fewer until the disk has room.
