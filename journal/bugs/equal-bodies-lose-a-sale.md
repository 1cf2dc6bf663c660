# Two equal sales without a key got `200`, and one was stored

**Status:** Fixed

**Found by:** the tester of the known issues

**How it showed:** Two tills each posted the same bytes into a table without a key. The second answer counted a duplicate.

**Cause:** Such a body is known only by its bytes, so a second sale passed for a retry.

**Fix:** Unless all of its rows are new, a body with neither an `Idempotency-Key` nor a `source` gets `409 repeated_body`.

**Test:** `test_each_acknowledged_sale_is_stored`

**Cost:** The retry of such a body gets that `409` too. `?source=` keeps the same numbers and the earlier `200`.

**What failed:** Nothing else was built. The principal in the hash would double a retry across releases, and still lose the second sale of one till. Refusing every body without a key would stop programs whose bodies all differ.
