# Debezium's placeholder overwrote a long `bytea` or `hstore`

**Status:** Fixed

**Found by:** the contracts tester, at 3032c238.

**How it showed:** An update of another column stored the placeholder over the value.

**Cause:** Only its spelling for texts was known, and only in envelopes.

**Fix:** Each spelling keeps the stored value, in any message.

**Test:** `test_no_spelling_of_the_placeholder_is_stored`.

**Cost:** No followed row can hold these four texts.
