# After a restore, a token that was asked for under its earlier key got `200` and did not work

**Status:** Fixed.

**Found by:** the operations tester, at b4b186c.

**How it showed:** The repeated request gave the old token, which got `401`.

**Cause:** The restore cleared the tokens and kept the keys that had made them.

**Fix:** Such a key gets `410 token_not_restored`. Making the token again could revive one that was revoked.

**Test:** `test_the_key_of_a_token_that_was_not_restored_says_so`.

**Cost:** None.
