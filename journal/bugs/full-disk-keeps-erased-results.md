# A full node kept an erased result, and failed every purge

**Status:** Fixed.

**Found by:** the core tester.

**How it showed:** One of three nodes had 10 MiB free. A deleted row left its files, but an erased result did not, and `table purge` failed.

**Cause:** Only partitions became overdue and [gave up their files](short-disk-keeps-deleted-rows.md).

**Fix:** Result groups follow the same rule. Giving up no longer counts as taking a copy, after which a purge starts again.

**Test:** `test_an_erased_result_leaves_a_full_disk`.

**Cost:** A node that stays full for `scrub_interval`, or through a purge, drops its replicas of the results, and copies them whole once it has room. Rewriting the store's files still needs some room, and without it the purge fails. Each group first has a peer write a whole copy, so a purge beside a large store may run out of patience; that was not tried.

**What failed:** While giving up counted as a copy, the purge never ended: time goes on in each result group's log, so every new attempt had the groups give up again.
