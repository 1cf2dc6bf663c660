# `ts <= 23:59:59.9999999` counted the next midnight

**Status:** Fixed

**Found by:** the `usage` and `answers` testers, at b4b186c

**How it showed:** Rows of 1 February were in a sum through January.

**Cause:** Finer digits were rounded up, which suits only `>=` and `<`.

**Fix:** With such a time, the handler runs twice, rounding up and down. The call goes on only if the two plans differ in nothing but bounds of `>=` and `<`, at least one for each time. Otherwise it gets a `400`. Since 0.4.0 the plan carries both roundings. The reducer runs with each, and so does `partition` if its arguments hold the time, on a copy of its rows. A difference in the partial or in the decision gives the `400`.

**Since 0.7.0:** An [`Instant`](../arguments.md#times) keeps its digits, a `Time` refuses them, and no function runs twice.

**Test:** `Instant.*` and `tests/sdk/test_fine_times.py`.

**Cost:** Services must be built again. Only a call with such a time pays: its functions run twice, and the selected rows of one partition count against `memory_bytes`. That was not measured. An answer that repeats such a time now gets the `400`.

**What failed:** Refusing every `partition` that gets the time was rejected, since most take the whole `Args` and read none of its times.
