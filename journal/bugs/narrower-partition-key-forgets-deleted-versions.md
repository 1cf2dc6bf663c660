# A narrower partition key forgets the versions of deleted rows

**Status:** Fixed.

**Found by:** the tester of the fixes of swaps.

**How it showed:** A new schema with `int32` for an `int64` partition key said that it forgets the versions, although the manual says that another width keeps them.

**Cause:** A narrower column gets a new id, and `schema_of_stage` compared the partition columns by id.

**Fix:** It also keeps them if the same column only narrows, since each key then stays in its partition. The manual now says that a narrower `version_by` forgets them.

**Test:** `test_deleted_versions_outlast_other_orders_and_scales` in `tests/columns/test_new_schemas.py`.

**Cost:** None.

**What failed:** Nothing.
