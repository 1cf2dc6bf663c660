# Calls after a small change of a reference table took nodes past their `memory`

**Status:** Fixed.

**Found by:** the rankings tester.

**How it showed:** 96 calls came at once after 30 of 280,000 labels had changed. Nodes of 1,024 MiB peaked at up to 1,927 MiB.

**Cause:** Each call borrowed the pieces, copied them for each host, and built an index of its own there, all without a lease.

**Fix:** A host builds one index for all calls. The coordinator, relays and hosts lease their copies of borrowed pieces.

**Test:** `Relabelling.BorrowedPiecesAreLeased` and `LabelCache.CallsThatComeTogetherShareOneCopy` in `partial/relabelling_test.cc`.

**Cost:** Calls still borrow each for itself, so some of such a burst may get `503 no_memory`.
