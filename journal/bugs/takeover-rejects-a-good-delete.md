# A follower without a proof rejects good changes of stored keys

**Status:** Open for a twin that is deleted in that backlog, if the follower restarts before its end. Fixed otherwise.

**Found by:** the tester of the PostgreSQL fixes.

**How it showed:** 0.7.0 had stored text keys with two offsets, and the last row with one of them was deleted before the new follower
started. That stopped at the delete, and with `--rejects` kept the row. So it did where `007` had been rewritten to `7`.

**Cause:** The [spellings](two-texts-become-one-key.md) were learned from the source's present rows, and applied to earlier changes.

**Fix:** A change from before that reading may spell its key in any way, and settles no form. It may thereby hit the row of another text.
So if the last change of a key was oddly spelled and the source still has that key, the follower stops for a new copy. Those keys are kept
only in memory: after a restart within that backlog, such a twin's row is lost unnoticed, as in 0.7.0. A note has no room to list
them, and at level 1 no place.

**Test:** `test_a_follower_without_a_proof_applies_changes_of_a_spelling_that_has_gone` in `tests/upgrades/test_old_feeds.py`. There
`test_a_twin_of_a_spelling_that_has_gone_is_noticed_after_a_restart` is expected to fail.

**Cost:** One more reading of the table after such a backlog. The proof has a new field.
