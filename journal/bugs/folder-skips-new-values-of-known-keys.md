# A followed folder skips a new file's values for known keys

**Status:** Open

**Found by:** the follow tester, at 3032c238.

**How it showed:** A new day's prices were never applied.

**Cause:** In a table with a key, a file is taken for a copy of another by its keys alone.

**Fix:** None has landed.

**Test:** `test_a_new_file_brings_new_values_for_known_keys`, which is expected to fail.

**What failed:** One change proved a copy by the CRC of its bytes, refused a late file that shares keys with a newer one, and no longer took a pause for the end of a line. It was taken back.
Its last part made `load` refuse fresh CSV files without a last line end, which failed 17 tests, and another test did not end. The review tester also got an older file past its check of the order in two ways:
as the new tail of a loaded file, and beside a newer file that had been renamed and had grown while no follower ran.
