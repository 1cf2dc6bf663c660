# A backup released the log that the archive had yet to read

**Status:** Fixed

**Found by:** the author of an earlier fix, by reading.

**How it showed:** In a test, a reader that was behind lost its entries once another had read later ones.

**Cause:** A replica had one mark for all readers.

**Fix:** Backups have a mark of their own, and a purge waits only for the archive's.

**Test:** `ReadLogs.ABackupReleasesNothingThatTheArchiveHasYetToRead`.

**Cost:** A field of level 2. Before `upgrade finish` the mark is still shared.
