# Damage to a block that the last base shares brought no new base

**Status:** Fixed.

**Found by:** the operator's tester.

**How it showed:** `status` named the block and said that the present could be restored, but `restore --check` failed.

**Cause:** The audit laid a lack only to the span in which it met it.

**Fix:** It looks whether the last span needs the same block, module or segment.

**Test:** `Audit.*` in `archive/audit_test.cc`.

**Cost:** The writer keeps the last base's list of files in memory.
