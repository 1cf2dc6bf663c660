# The Python client changes a doubtful number, and cannot pass a `Decimal`

**Status:** Fixed

**Found by:** the `usage` tester, at b4b186c

**How it showed:** The text `1,085` was stored as 1085, and a `Decimal` argument got `400`.

**Cause:** It sent a `Decimal` as a string, and so always set `decimal_mark=point`.

**Fix:** A `Decimal` is a bare number. Writes take the options that refusals name.

**Test:** `tests/clients/test_clients_under_faults.py`, `test_python_sends_numbers_exactly`

**Cost:** A `Decimal` for a string column must be passed as `str`.
