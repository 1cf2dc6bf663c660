# The erasure of a large answer failed another call without a key

**Status:** Fixed

**Found by:** the review of the caveats in the manual. It is what [an earlier fix](erasures-starve-large-answers.md) left.

**How it showed:** A call that was just storing an answer of over 1 MiB in the same group got `503`.

**Cause:** Its pieces may have been those of an attempt at the erased call, so the erasure took them.

**Fix:** The call runs again, within its deadline.

**Test:** `tests/erasure/test_erasure_beside_large_answers.py`.

**Cost:** That call takes twice as long.

**What failed:** Weighed, not built: to name the forwarding in each piece. It would change the store's format, and a result forgets its forwarding after 20 minutes.
