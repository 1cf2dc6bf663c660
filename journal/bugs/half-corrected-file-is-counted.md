# Calls count a file whose correction was cut short

**Status:** Fixed in 0.9.0. [A name is one file](../a-name-is-one-file.md), and `--if-changed=edited` has gone. `load --replace` is one step at any size. With a deletion and a load, calls see each. See `test_calls_see_one_version_of_a_long_file` and `test_no_call_counts_a_half_corrected_file`. The rest of this page describes 305858cc.

**Found by:** the known-bugs tester

**How it showed:** A query got `200` with 0 of 1,000 rows.

**Cause:** `--if-changed=edited` deletes all old rows before it stores a new one.

**Fix:** The loader sorts the new rows into partitions and sends them in one request. The node first finds the old rows in all those partitions, which changes nothing.
It then gives each partition one entry that erases its old rows and stores its new ones. So a correction is one write, which the death of its loader cannot cut.

**Test:** `tests/loading/test_corrections.py`, whose first test cuts a correction at each of its requests.

**Cost:** A new endpoint, and a field of level 2 in `WriteRows`. The loader holds up to 256 MiB of rows. A file with more than that, or with over 4 MiB for one partition, takes up to eight rounds, and each scans the table. The eighth deletes all old rows, and the rest follows as in any load.

**What failed:** Two ways were weighed and not built. Replacing rows under their old numbers and deleting the surplus last doubles every row whose key has changed, and one inserted line changes all that follow.
Marking the table as for [a follower's new copy](calls-count-a-half-copied-table.md) is exact, but one killed correction would stop all calls on the table.

**What is left:** A longer file takes several requests, between which calls see parts of both versions. So they do if the node dies while it sends the entries, as with any write to several partitions.
A change that a client makes to an old row before a cut correction is repeated goes with that row.
At level 1, for a file with its own `_row` or `_digest`, and if `--resend` finishes a cut correction, the old rows still go first.
`test_calls_see_one_version_of_a_long_file` and, for level 1, `test_no_call_counts_a_half_corrected_file` are expected to fail.
