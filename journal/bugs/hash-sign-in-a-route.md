# Behind a decoding proxy, a `#` in a route got the answer for another key

**Status:** Fixed.

**Found by:** the `clients` tester, at d7bdfce.

**How it showed:** `paid/to/Acme#2` gave the sum of `Acme`.

**Cause:** Both clients sent the `#` as it is, and without `Tallyhost-Path`. The proxy dropped the rest as a fragment.

**Fix:** They send it as `%23`.

**Test:** `tests/clients/test_hash_sign_in_a_route.py`.

**Cost:** None.
