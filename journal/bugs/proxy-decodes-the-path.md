# A proxy that decodes the path changes a route's `{name}`

**Status:** Open.

**Found by:** the `edges` tester, at b4b186c.

**How it showed:** Behind `proxy_pass http://node/;`, a call for `Acme%2C%20Inc.` answered for `Acme`.

**Cause:** nginx decodes and normalises the path before the node sees it.

**Fix:** None is possible in the node: what it gets is, byte for byte, a valid request for the other keys. `docs/proxies.md` gives a set-up
that keeps the path, and a test runs that text.

**Test:** `tests/test_proxy.py`; `test_a_proxy_that_decodes_the_path_changes_no_answer` is expected to fail.

**Cost:** The tests need nginx.
