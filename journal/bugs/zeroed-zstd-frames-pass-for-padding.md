# Zeros in place of a zstd file's last frames passed for padding

**Status:** Fixed

**Found by:** the loading fix tester, in the fix of [damaged gzip files](damaged-gzip-stores-rows.md), as a lead

**How it showed:** A frame followed by zeros loaded without an error.

**Cause:** The padding that gzip allows was allowed for zstd too.

**Fix:** Only gzip may be padded.

**Test:** `tests/loading/test_clear_evidence.py`, `test_zeros_in_place_of_a_zstd_frame_are_damage`

**Cost:** None.
