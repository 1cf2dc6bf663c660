# A rescue that did nothing ends the tokens

**Status:** Open.

**Found by:** a reviewer of earlier fixes.

**How it showed:** After a power cut, `declare-lost` found no majority and was killed. Another node returned, and all other tokens got 401.
The command may also say that tokens have ended when none did, and the one that `status` advises lacks `--secret-file`.

**Cause:** A rebooted node's doubt counts as a loss, and `end_tokens_if_due` acts for 10 s after the request.

**Fix:** None has been tried. Without that rule, [an interrupted rescue revives tokens](interrupted-rescue-revives-tokens.md), which is
worse.

**Test:** `test_a_rescue_that_did_nothing_ends_no_token`, expected to fail.

**Cost:** None.
