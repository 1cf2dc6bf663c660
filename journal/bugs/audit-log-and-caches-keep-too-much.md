# The audit log kept queries, and a proxy could cache answers

**Status:** Fixed.

**Found by:** the `guards` and `edges` testers, at b4b186c.

**How it showed:** The log held the key of a refused delete, and a long query cut off who had asked. nginx served rows to requests without a
token.

**Cause:** The whole target was logged, and no answer forbade storing it.

**Fix:** Only the path is logged. Every answer has `Cache-Control: no-store`.

**Test:** `tests/access/test_disclosure.py` and `tests/clients/test_proxy.py`.

**Cost:** None.
