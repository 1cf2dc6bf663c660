# A revoked token read and wrote rows during a rescue

**Status:** Fixed

**Found by:** the reviewer of the archive and access fixes.

**How it showed:** A job that kept retrying got one `200` on each connection while `declare-lost 1 2` ran.

**Cause:** The catalog's group elects a leader before it commits the entry that [ends the tokens](rescue-revives-a-removed-admin.md).

**Fix:** A node that has heard most of the catalog's keepers declared lost trusts no copy until its catalog records a declaration, or the word lapses. An [interrupted rescue](interrupted-rescue-revives-tokens.md) is not covered.

**Test:** `test_a_revoked_token_gets_no_answer_during_a_rescue` in `tests/access/test_revocations_that_a_node_missed.py`.

**Cost:** Requests get `503` for that moment.
