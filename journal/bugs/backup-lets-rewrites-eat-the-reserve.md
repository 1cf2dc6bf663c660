# During a backup, the relief of a short disk ate its whole reserve

**Status:** Fixed.

**Found by:** the storage fix tester.

**How it showed:** A disk just under its reserve fell to 2.5 MiB within a second, with no write, and calls were refused. No release had this bug.

**Cause:** Blocks with dead rows were rewritten to free room, but [a hold](../backup-holds.md) keeps the old files. Each rewrite could take half of what was left.

**Fix:** While a partition is held, its merges may use only room beyond `disk_reserve_bytes`.

**Test:** `ShortDiskMerges.WhatABackupHoldsIsNotRewrittenOutOfTheReserve`.

**Cost:** On a short disk a held partition is not merged until the backup has copied it.
