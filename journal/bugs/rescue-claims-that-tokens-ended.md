# A rescue said that tokens had ended when none had

**Status:** Fixed

**Found by:** the reviewer of the archive and access fixes.

**How it showed:** Before `upgrade finish`, `declare-lost 1 2` printed "only your token works now", and a removed admin got `200`.

**Cause:** [Ending the tokens](rescue-revives-a-removed-admin.md) needs level 2, and the command did not look at the level.

**Fix:** At level 1 the command says that no token has ended, and what to do. Its prompt promises no ending either. The revoked tokens still come back at that level.

**Test:** `tests/access/test_advice_on_tokens.py`.

**Cost:** One more request.
