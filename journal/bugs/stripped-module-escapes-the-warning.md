# A stripped module of an earlier SDK was not named for a rebuild

**Status:** Fixed

**Found by:** reading the code, at c1e4fcb

**How it showed:** `status` said nothing of such a service. It also lacked the guard against null pointers, and the refusal of a wrong top by `Min`.

**Cause:** The SDK was recognised by the names of its functions, which stripping removes.

**Fix:** It is recognised by a message in the module's memory, which every release of the SDK has.

**Test:** `test_a_service_of_an_earlier_sdk_computes_as_it_did_and_is_named` in `tests/upgrades/test_earlier_sdks.py`.

**Cost:** One search of the initial memory at each load; not measured.
