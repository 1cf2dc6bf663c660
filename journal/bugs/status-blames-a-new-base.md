# `status` blamed a new base for an archive that was only catching up

**Status:** Fixed

**Found by:** a run that the known issues recorded.

**How it showed:** After failures of its store, an archive was minutes behind, and `status` said that it waited for a base.

**Cause:** The report does not say whether a writer without a whole round reads logs or copies a base.

**Fix:** The advice names both. That a failing store delays an archive is no fault, and has its alert.

**Test:** None, as only a sentence changed.

**Cost:** None.

**What failed:** Nothing.
