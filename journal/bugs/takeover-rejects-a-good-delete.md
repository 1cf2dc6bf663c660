# A follower without a proof rejects good changes of stored keys

**Status:** Fixed

**Found by:** the tester of the PostgreSQL fixes.

**How it showed:** 0.7.0 had stored text keys with two offsets, and the last row with one of them was deleted before the new follower
started. That stopped at the delete, and with `--rejects` kept the row. So it did where `007` had been rewritten to `7`.

**Cause:** The [spellings](two-texts-become-one-key.md) were learned from the source's present rows, and applied to earlier changes.

**Fix:** A change from before that reading may spell its key in any way, and settles no form. It may thereby hit the row of another text.
So if the last change of a key was oddly spelled and the source still has that key, the follower stops for a new copy. Those keys are kept
only in memory, as a note has no room for them. But it says that there are some, in a [remark](going-back-loses-moved-rows.md) that level 1
can hold too, and a follower that finds that remark stops for a new copy.

**Test:** `test_a_follower_without_a_proof_applies_changes_of_a_spelling_that_has_gone` in `tests/upgrades/test_old_feeds.py`, and there
`test_a_twin_of_a_spelling_that_has_gone_is_noticed_after_a_restart`.

**Cost:** One more reading of the table after such a backlog, or a new copy if that is cut short. The proof has a new field.
