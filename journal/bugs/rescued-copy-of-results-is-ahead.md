# A result group that is rescued from a fresh copy calls itself damaged

**Status:** Open.

**Found by:** the gaps tester.

**How it showed:** After `declare-lost`, the store of one group did not match the log.

**Cause:** A dump may hold a later state than its checkpoint's index.

**Test:** None yet.
