# One write of chosen ids stopped all wide calls, again after a restart

**Status:** Fixed.

**Found by:** the `outside` tester, at b4b186c.

**How it showed:** 200,000 ids whose published hashes end alike took 146 s to apply in place of 0.1 s.

**Cause:** Hash tables and locators used the hash of the blocks' filters, which has no secret and can be run backwards.

**Fix:** They hash from a secret of the process, and strings by XXH3 with a random secret, since it has collisions that hold under every
seed. Filters keep the stored hash, where a collision costs only a search that finds nothing. Simulations have a fixed secret, so that they
replay.

**Test:** `test_keys_that_all_have_one_stored_hash_cost_no_more_than_others`.

**Cost:** A key that is tested against a filter is hashed twice. It was not measured.
