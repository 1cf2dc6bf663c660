# A second header is set aside as a bad row, and later values go into the wrong columns

**Status:** Fixed in 0.10.0.

**Found by:** the tester of clients and connectors.

**How it showed:** Under `--rejects`, `id,credit,debit` after `id,debit,credit` went to the rejects, and debits were stored as credits.

**Cause:** Any error of one record was that record's fault alone.

**Fix:** A rejected record that names at least half as many columns as the header, but otherwise, is a fault of the whole file.

**Test:** `test_another_header_is_no_bad_row`.

**Cost:** The follower stops at such a file.

**What failed:** Nothing.
