# Two separate `declare-lost` commands add up to the rescue of a partition

**Status:** Fixed

**Found by:** the `upgrade` tester, at c1e4fcb.

**How it showed:** Two nodes of a partition were declared lost one after the other, and then repaired. The third replica had gone on alone, without a write that only they had. Declarations that b4b186c recorded take effect at the upgrade in the same way.

**Cause:** Only the catalog's group went by what one request names. The others went by `Catalog::lost`, which is the sum of all declarations.

**Fix:** `Catalog::declarations` records which lost disks each command has named, less those that have returned. A group without a majority goes on only if it loses one disk, or if one declaration has all the lost disks among its voters and holders (`Raft::is_one_loss`). Holders count because the survivor may have missed their promotion. Earlier releases recorded no declarations, so theirs do not add up either. Any lost disk still ends doubt, and no rescue waits for its answer.

**Test:** `tests/rescues/test_separate_declarations.py`, `Raft.SeparateDeclarationsDoNotAddUpToARescue` and `Commands.ADeclarationHasWhatOneCommandNamedUntilADiskReturns`.

**Cost:** An operator who loses a second disk of a group before the first was replaced must name both, also if the first was declared before. Catalog format 5 has one more field in `Catalog` and in `DeclareLost`.
