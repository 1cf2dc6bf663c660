# A Debezium command of 0.7.0 silently lost the versions of its deletes

**Status:** Fixed

**Found by:** the authors of earlier fixes, by reading.

**How it showed:** Without `--replica-identity=full`, a repeated delete erased a newer row, which 0.7.0 had spared.

**Cause:** [No version of an old row is trusted](debezium-filler-is-taken-for-a-version.md) without that option, and old commands lack it.

**Fix:** In a source that 0.7.0 began, a delete with a version that 0.7.0 would have trusted stops the command until the identity is stated.

**Test:** `FeedOptions.AnOldFeedDropsNoVersionOfADeleteUnasked`.

**Cost:** Such a command needs the option after the upgrade.
