# A new `version_by` that waited for one partition had replaces refused in all the others

**Status:** Fixed.

**Found by:** the `backup` tester, at d7bdfce.

**How it showed:** Two nodes of six were down, a majority of some partition. After a `PUT` that set `version_by`, replaces in the partitions that served got `503 newer_schema` until that partition was back. The alteration could not be taken back.

**Cause:** The job was recorded although a partition had no leader. The others had the new definition, while the nodes still read writes by the old one.

**Fix:** An alteration is recorded only after every partition has answered, as a drop is.

**Test:** `Tables.AreNotAlteredWhileAPartitionIsDown`, and `test_rows_are_replaced_while_a_version_by_waits_for_another_partition`.

**Cost:** One more log entry in each partition. If a partition loses its majority in the milliseconds between its answer and the job, the refusals are as before. They lose nothing.
