# `DELETE /v1/archive` stopped an archive that lacked confirmed writes

**Status:** Fixed

**Found by:** the archive tester, by reading 3032c238.

**How it showed:** The request got `200` at once, even while the folder was away.

**Cause:** Only the command waited.

**Fix:** The node waits for up to 15 s until the archive has all that came before the request, and otherwise answers `503 archive_behind` and leaves it running. `Tallyhost-Abandon: 1` stops it at once.

**Test:** `test_a_stop_over_http_waits_for_confirmed_writes` in `tests/archive/test_archive_ownership.py`.

**Cost:** A stop takes about a second. A program that stops an archive which is out of reach must send the header.
