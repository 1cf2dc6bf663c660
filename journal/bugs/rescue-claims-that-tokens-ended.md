# A rescue said that tokens had ended when none had

**Status:** Fixed. Since 0.9.0 no cluster works at level 1, so a rescue always ends the tokens unless told otherwise. See `test_a_revoked_token_declares_no_disk_lost`. The rest of this page describes 305858cc.

**Found by:** the reviewer of the archive and access fixes.

**How it showed:** Before `upgrade finish`, `declare-lost 1 2` printed "only your token works now", and a removed admin got `200`.

**Cause:** [Ending the tokens](rescue-revives-a-removed-admin.md) needs level 2, and the command did not look at the level.

**Fix:** At level 1 the command says that no token has ended, and what to do. Its prompt promises no ending either. The revoked tokens still come back at that level.

**Test:** `tests/access/test_advice_on_tokens.py`.

**Cost:** One more request.
