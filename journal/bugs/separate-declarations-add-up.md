# Two separate `declare-lost` commands add up to the rescue of a partition

**Status:** Open

**Found by:** the `upgrade` tester, at c1e4fcb.

**How it showed:** Two nodes of a partition were declared lost one after the other, and then repaired. The third replica had gone on alone, without a write that only they had. Declarations that b4b186c recorded take effect at the upgrade in the same way.

**Cause:** Only the catalog's group goes by what one request names. The others go by `Catalog::lost`, which is the sum of all declarations.

**Fix:** None was tried yet. The catalog should record the disks that each command names together, and `Forfeits::of` should give a group one such set, less the disks that have returned. Earlier declarations would then only end doubt.
`status`, which advises one node at a time, and the simulator's operator would have to name all the lost voters of a group.

**Test:** `test_disks_that_were_declared_lost_one_by_one_keep_their_writes`, which is expected to fail.

**Cost:** None.
