# Changes were lost while a table was out of its publication

**Status:** Fixed.

**Found by:** the follow tester.

**How it showed:** 100 updates never arrived, and the follower was current.

**Cause:** Only the publication's present state was checked.

**Fix:** The fingerprint has the ids and versions of the publication's rows in the catalog.

**Test:** `test_a_gap_in_the_publication_is_a_break` in `tests/follow/test_postgres_gaps.py`.

**Cost:** A new owner of the publication also needs a new copy.
