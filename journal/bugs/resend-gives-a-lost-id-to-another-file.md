# `--resend` gave a lost record's id to another file

**Status:** Fixed

**Found by:** a tester of the fixes

**How it showed:** A rescue [lost the record](rescue-loses-a-record.md) of Monday's file. Tuesday's was new, and shared two lines with it. After `--resend` of both, the table had 459 rows for 300.

**Cause:** The first file with one equal row took the id, and the right one then passed for new.

**Fix:** A second scan fetches the hashes of the id's rows at the sampled positions. The id goes to the file whose equal rows outnumber the differing ones by most, and to none where they do not.
To demand that none differs would refuse a file of which one row was updated since.

**Test:** `test_a_lost_record_goes_to_no_file_that_only_shares_some_rows`.

**Cost:** A second scan for such a `--resend`. A file needs `--same-log` if half of its sampled rows were updated since. At first it had no way on at all (`test_a_file_whose_rows_were_mostly_updated_can_be_resent`).
One that is resent without the lost file, and mostly equals it, is still taken for it.
