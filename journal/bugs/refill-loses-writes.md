# The recipe for a new schema lost writes, and doubled loaded files

**Status:** Fixed in 0.10.0.

**Found by:** the reviewer of the project's admitted faults, and the testers of loads and of operations.

**How it showed:** A write between `export` and `load --replace --schema` vanished. The next scheduled load stored every row again.

**Cause:** The fence began after the export, and a stage starts without records.

**Fix:** The manifest names the table. A replacement from it opens its stage, compares a hash of the files' rows with the table's, and copies the records into the stage. A record whose hashes the schema changes is known by its bytes until its file is read again.

**Test:** `tests/columns/test_refills.py`.

**Cost:** Two more readings of the files, and one of the table while writers are shut out. Going back to an older export needs `--undo-changes`.

**What failed:** The partitions' log positions would refuse after a purge, a repeated write or an expiry. One hash in the manifest would refuse every table with a retention, so the hash comes from the files, by stretches of time.

**What is left:** An export of 0.9.0, or one without its manifest, is plain files. Rows in the last 10 s and 1/65,536 of their retention are not compared.
