# Recovering a forgotten table erases the rows of its partitions that survived whole

**Status:** Fixed

**Found by:** the tester of the fixes of the standby.

**How it showed:** One partition went back to before a swap. The old generation was listed and never served, and the 48 rows of the new one were dropped.

**Cause:** The first generation that was found made the table known, so any other was a stray.

**Fix:** No generation is dropped while its table is being recovered, nor a later one while the first is listed. The newest then takes over as after any forgotten swap.

**Test:** `Staging.NoGenerationOfAForgottenTableIsDroppedWhileItMayBeTheNewest`.

**Cost:** As after any forgotten swap, the replaced rows of the partition that went back are dropped.

**What failed:** Weighed, not built: to list each generation. A partition that has dropped one refuses it, so that table would never serve.
