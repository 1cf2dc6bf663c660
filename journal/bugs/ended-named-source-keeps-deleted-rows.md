# A named database that was ended and followed under another name kept its deleted rows

**Status:** Fixed in 0.9.0 by [copying anew on doubt](../postgres-copies.md): a first start over any rows needs `--copy-again`, whoever has stored them. See `test_an_ended_source_is_followed_again_only_by_a_new_copy` in `tests/follow/test_postgres_copies.py`.

**Found by:** the tester of the followers' fixes.

**How it showed:** After `--source x --end`, a follower with another name copied over the old rows, and kept one that had been deleted.

**Cause:** The mark of an ended database was told by its name alone.

**Fix:** `--end` gives the mark an option, `database`. An older mark has nothing that tells it from a topic's.

**Test:** `test_an_ended_source_with_a_name_of_its_own_needs_a_new_copy` in `tests/follow/test_half_copies.py`.

**Cost:** One entry in the mark.
