# Another body under a write's key passes for the first

**Status:** Fixed

**Found by:** the `outside` tester, at b4b186c

**How it showed:** Two bodies that trade two amounts had one XXH3, and the second got `200` and was not stored.

**Cause:** XXH3 was used as an identity.

**Fix:** The fingerprint comes from SHA-256. If it does not match a stored key, the old fingerprint is tried, which only a key of an earlier
release has.

**Test:** `tests/loading/test_sources.py`, `test_a_key_tells_apart_two_bodies_with_one_quick_hash`

**Cost:** A SHA-256 of each keyed body, and a second parse before a `422`. Not measured.
