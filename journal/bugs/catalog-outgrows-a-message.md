# The catalog can outgrow `message_bytes`, and a node on an empty disk then cannot rejoin

**Status:** Open

**Found by:** the promises tester, at e132d73b.

**How it showed:** 410 principals with the longest allowed lists made 105 MB. The node was not ready after 60 s, and others passed their `memory`. It was seen once, without a control.

**Cause:** Nothing bounds the catalog, which is sent as one message.

**Fix:** None has been tried.

**Test:** `test_the_catalog_does_not_outgrow_a_message`, expected to fail.
