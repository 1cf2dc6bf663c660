# A negative `long` is stopped as an overflow, and a cast of a large `size_t` is still negative

**Status:** Fixed in part.

**Found by:** the tester of the fixes of sessions. The first came with the check of totals that outgrow a `long`.

**How it showed:** `balance -= fee` got `422 overflow` below -65,536, once the service was built again. `static_cast<long>` of three billion gave -1294967296, as in 0.9.0.

**Cause:** Beside an unsigned number a `long` is computed as a `size_t`, whose upper half may be a large total or a negative number. The check went by the latest subtraction that passed zero. An explicit cast has no check.

**Fix:** Once any `size_t` has gone below zero in an invocation, the upper half counts as negative. `build` refuses a cast of a `size_t` to a `long`, unless that is plainly small, as a `size()` or the counter of a loop is. A tester showed that the first rule also passed other variables of a loop's head, durations and enums.
Still open: a `long` that became negative by signed arithmetic and then gains a `size_t` is stopped. Clang checks no conversion of the left side of `+=`, so the handler sees the same as for a total of three billion.

**Test:** `balance` and `cast_of_a_total` in `test_standard_library.py`, and two expected failures there.

**Cost:** After such a subtraction, a total of over 2^31 passes as negative again. A service that casts a variable of type `size_t` must drop the cast when it is built again.

**What failed:** Undoing the check was weighed. It stays, since a refusal is better than the wrong total that it ends. Only guests of 64 bits would end both.
