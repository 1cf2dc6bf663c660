# A renamed table cannot be copied again after `--end`

**Status:** Fixed.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** The follower advised `--copy-again`, and then refused it because of the ended source.

**Cause:** The advice went by any ended source of PostgreSQL, and the copy only by its own name.

**Fix:** Both go by the same list.

**Test:** `test_an_ended_source_is_copied_again_under_a_new_name` in `tests/follow/test_postgres_gaps.py`.

**Cost:** None.
