# A deleted file of a Delta mirror came back

**Status:** Fixed in 0.10.0.

**Found by:** the tester of clients and connectors.

**How it showed:** After `table delete --source`, a load that went by the live files stored its rows again.

**Cause:** The deletion forgot the file's record, so the file looked new.

**Fix:** A mirror keeps the record, marked as deleted. That makes the next such load a copy, which leaves the rows out or stops.

**Test:** `test_a_deleted_file_of_a_delta_table_stays_out`.

**Cost:** One copy. Until then, `source list` shows the file as `deleting`.
