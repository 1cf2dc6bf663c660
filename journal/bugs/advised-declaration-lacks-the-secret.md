# The `declare-lost` that `status` advised was refused

**Status:** Fixed

**Found by:** a reviewer of earlier fixes.

**How it showed:** Without a leader of the catalog, the command got `503`.

**Cause:** The advice lacked `--secret-file`.

**Fix:** It names that option while the catalog has no leader.

**Test:** `Joining.DeclaringANodeLostFreesACatalogThatWaitsForIt`.

**Cost:** None.
