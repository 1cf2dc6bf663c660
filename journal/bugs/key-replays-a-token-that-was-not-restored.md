# After a restore, a token asked for under its earlier key got 200 and did not work

**Status:** Fixed.

**Found by:** the operations tester, at b4b186c.

**How it showed:** The repeat returned the old token, which got `401`.

**Cause:** A restore left the tokens out, but kept the outcomes that had made them.

**Fix:** Those keys get `409` with the reason `token_not_restored`.

**Test:** `ChangeKeys.OneWhoseTokenARestoreLeftOutIsRefused`.

**Cost:** None.
