# A rescue that did nothing ends the tokens

**Status:** Fixed

**Found by:** a reviewer of earlier fixes.

**How it showed:** After a power cut, `declare-lost` found no majority and was killed. Another node returned, and all other tokens got 401.
The command may also say that tokens have ended when none did, and the one that `status` advises lacks `--secret-file`.

**Cause:** A rebooted node's doubt counts as a loss, and `end_tokens_if_due` acts for 10 s after the request.

**Fix:** The catalog's next leader [decides](interrupted-rescue-revives-tokens.md), by the nodes that answer it then. Named nodes that have returned count as left.

**Test:** `test_a_rescue_that_did_nothing_ends_no_token`.

**Cost:** See that entry.
