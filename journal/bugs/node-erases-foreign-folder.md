# A node ruins a backup, or other people's files, that it is given as its data folder

**Status:** Fixed

**Found by:** the `operator` tester, at b4b186c.

**How it showed:** A backup's `.wasm` files were deleted, as was all under `log/`, `incoming/`, `artifacts/` and `compile/` of any folder.

**Cause:** Nothing checked whose folder it was, and each part tidied its own name.

**Fix:** A folder must be empty, but for `lost+found` and empty folders, or have a node's mark, log or catalog. A backup is refused with a pointer to `restore`.

**Test:** `tests/disks/test_data_folder.py`.

**Cost:** A new node no longer starts on a folder that also holds other files, such as its settings.
