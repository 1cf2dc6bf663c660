# Under a role for one prefix, `load` stores deleted rows of a Delta table

**Status:** Fixed. Where S3 answers `403` for `_delta_log`, Parquet is refused until `--live-files` states that the files are plain ones. Test: `test_a_delta_table_that_may_not_be_listed_is_refused`.

The rest describes 305858cc, where it was: open for a role that may neither list nor read the log.

**Found by:** the clients tester.

**How it showed:** The role could list only one partition's folder, and the load ended with 0.

**Cause:** A folder that may not be listed counted as a plain one.

**Fix:** The log's first commit and `_last_checkpoint` are asked for by name. For a role that may not read them either, S3 answers
exactly as for plain files, so the only rule left would refuse all Parquet under such roles. Nor can `--live-files` be checked for mapped columns or partition values there.

**Test:** `test_a_delta_table_that_may_not_be_listed_is_refused`, whose second case is expected to fail.

**Cost:** Two more requests for each such folder.
