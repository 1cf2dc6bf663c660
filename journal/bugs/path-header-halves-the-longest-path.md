# `Tallyhost-Path` halved the longest path that the clients could call

**Status:** Fixed.

**Found by:** the loading fix tester.

**How it showed:** A call with 1,600 keys in its path, one of them with an escape, got `431 header_bytes`. No release had this bug.

**Cause:** The clients repeated the whole path in the header, so it counted twice.

**Fix:** For a path of over 4 KiB they send its SHA-256.

**Test:** `tests/clients/test_long_paths.py`.

**Cost:** Such a path is refused even if a proxy has only spelled it otherwise.
