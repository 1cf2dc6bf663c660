# A pipe that was repeated in another order doubled its rows

**Status:** Fixed in 0.10.0.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** Three rows became six.

**Cause:** Only first rows were compared.

**Fix:** A pipe without a name or keys is refused if any of its rows is the first of an earlier one.

**Test:** `test_a_pipe_in_another_order_is_refused`.

**Cost:** One more reading. Pipes that share a row need `--source` or `--if-alike=other`.

**What failed:** Demanding `--source` for every pipe would refuse the first, which is never in doubt.
