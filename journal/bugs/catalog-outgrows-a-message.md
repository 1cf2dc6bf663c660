# The catalog can outgrow `message_bytes`, and a node on an empty disk then cannot rejoin

**Status:** Fixed

**Found by:** the promises tester, at e132d73b.

**How it showed:** 410 principals with the longest allowed lists made 105 MB. The node was not ready after 60 s, and others passed their `memory`. It was seen once, without a control.

**Cause:** Nothing bounds the catalog, which is sent as one message.

**Fix:** The node that is asked refuses a table, deploy or principal that would grow the catalog past half of `message_bytes`. It counts its changes under way once for each node. Tokens, rollbacks and whatever shrinks the catalog always pass.

**Test:** `test_the_catalog_does_not_outgrow_a_message` in `tests/operations/test_catalog_checks.py`.

**Cost:** One copy and two encodings of the catalog for each such change.
