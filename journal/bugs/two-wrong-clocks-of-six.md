# After a restore, two wrong clocks of six overwrote live rows

**Status:** Fixed.

**Found by:** the tester of the fixes to rescues and restores, at a4a0f8e. 4e873f1 caused it, and no release has it.

**How it showed:** Three gateways were down, two data nodes had fast clocks, and the third paused for 1.5 s. An insert with `on_conflict=skip` then replaced a live row.

**Cause:** A sweep that missed the sound node found that all clocks agreed, and that time was kept.

**Fix:** The change was undone, since [the bug that it fixed](restored-node-refuses-inserts-without-gateways.md) loses nothing.

**Test:** `tests/test_wrong_clocks_without_gateways.py`.

**Cost:** That bug is open again.

**Since:** Tests named here were removed in ea997dd1, when [the archive](../archive.md) replaced sending writes again, and `tests/archive/` and `tests/backups/` test restores.
