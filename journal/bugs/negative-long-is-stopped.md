# A negative `long` is stopped as an overflow, and a cast of a large `size_t` is still negative

**Status:** Fixed in part.

**Found by:** the tester of the fixes of sessions. The first came with the check of totals that outgrow a `long`.

**How it showed:** `balance -= fee` got `422 overflow` below -65,536, once the service was built again. `static_cast<long>` of three billion gave -1294967296, as in 0.9.0.

**Cause:** Beside an unsigned number a `long` is computed as a `size_t`, whose upper half may be a large total or a negative number. The check went by the latest subtraction that passed zero. An explicit cast has no check.

**Fix:** Once any `size_t` has gone below zero in an invocation, the upper half counts as negative. Still open: a `long` that became negative by signed arithmetic and then gains a `size_t` is stopped, and the cast is wrong.

**Test:** `balance` in `test_standard_library.py`, and `test_a_long_beside_a_size_is_right`, which is expected to fail.

**Cost:** After such a subtraction, a total of over 2^31 passes as negative again.

**What failed:** Undoing the check was weighed. It stays, since a refusal is better than the wrong total that it ends. Only guests of 64 bits would end both.
