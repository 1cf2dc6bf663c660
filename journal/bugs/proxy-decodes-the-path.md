# A proxy that decodes the path changes a route's `{name}`

**Status:** Fixed

**Found by:** the `edges` tester, at b4b186c.

**How it showed:** Behind `proxy_pass http://node/;`, a call for `Acme%2C%20Inc.` answered for `Acme`.

**Cause:** nginx decodes and normalises the path before the node sees it.

**Fix:** What the node gets for `/to/%2F9jQ` is, byte for byte, the request for `/to/9jQ`, so the node alone cannot answer both rightly.
But a client can tell it. `tallyhost call` and the Python client repeat a path with `%`, `//` or `/.` in `Tallyhost-Path`, and the node
refuses the call if the two differ in meaning. For clients that send no such header, `{name}` now [binds only values](../path-values.md) that decoding leaves alone. `docs/proxies.md` gives a set-up
that keeps the path, and one that strips a prefix and sends the header itself. Tests run both texts.

**Test:** `tests/clients/test_proxy.py`, `test_the_projects_clients_get_no_answer_for_a_decoded_path`.
`test_a_proxy_that_decodes_the_path_changes_no_answer` and `test_a_path_that_binds_free_text_or_a_list_does_not_compile`.

**Cost:** Free text and lists move to the query. The tests need nginx. Behind a proxy that rewrites paths on purpose, those clients' calls with such a path are refused.
