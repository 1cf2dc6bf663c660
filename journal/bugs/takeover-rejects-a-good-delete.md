# A follower without a proof rejects good changes of stored keys

**Status:** Fixed. No release had it.

**Found by:** the tester of the PostgreSQL fixes.

**How it showed:** 0.7.0 had stored text keys with two offsets, and the last row with one of them was deleted before the new follower
started. That stopped at the delete, and with `--rejects` kept the row. So it did where `007` had been rewritten to `7`.

**Cause:** The [spellings](two-texts-become-one-key.md) were learned from the source's present rows, and applied to earlier changes.

**Fix:** A change from before that reading may spell its key in any way, and settles no form. It may thereby hit the row of another text.
So if the last change of a key was oddly spelled and the source still has that key, the follower stops for a new copy. Those keys are kept
only in memory: after a restart within that backlog, such a twin is missed, like others among keys that already mix spellings.

**Test:** `test_a_follower_without_a_proof_applies_changes_of_a_spelling_that_has_gone` in `tests/upgrades/test_old_feeds.py`.

**Cost:** One more reading of the table after such a backlog. The proof has a new field.
