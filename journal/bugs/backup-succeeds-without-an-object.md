# A backup succeeded though S3 had not completed an upload

**Status:** Fixed.

**Found by:** the contracts tester, at 3032c238.

**How it showed:** `restore --check` then failed with `NoSuchKey`.

**Cause:** A `200` without a result counted as success.

**Fix:** The completion of an upload and a deletion must be answered with their root elements.

**Test:** `tests/archive/test_s3_uploads.py`.

**Cost:** None.
