# Services of earlier SDKs kept their wrong answers, and nothing named them

**Status:** Fixed in part

**Found by:** the `operator` tester, at b4b186c

**How it showed:** 861 of 62,050 answers were wrong, all of tops by a `Min`, while all was said to be well.

**Cause:** A manifest did not say which SDK built it.

**Fix:** It has the SDK's revision, and `status` names each live service of an earlier one. For guest ABI 1, a partial in which a key without a value can spoil a top by `Min` is refused as `needs_rebuild`. Release 0.4.0 has revision 2 and 0.5.0 has 3, so the services of each earlier release are named.

Release 0.7.0 has revision 5. A new deploy of a module of an earlier revision is refused unless the operator accepts it, as the tester of the known issues had deployed one of 0.3.0 without a word. Rollbacks, restores and deploys during an upgrade are exempt.

The rest cannot be mended from outside. A cut number, a write through a dangling reference or a filter that was left out happens inside the guest, and what reaches the host is a well-formed partial or plan that a right service could have made. A top without `keep` looks like a tally, and is ranked inside the reducer. The module is optimised code, so the SDK in it cannot be replaced. The only outcome without a wrong answer is to refuse every call of such a service. That would stop all right services at an upgrade, which must keep running.

**Test:** `EarlierSdks.*`, and `test_services_of_an_earlier_release_are_compiled_again_and_named` in `tests/sdk/test_service_checks.py`. `test_a_service_of_an_earlier_sdk_computes_as_it_did_and_is_named`. `test_a_service_of_an_earlier_sdk_cuts_no_number` is expected to fail.

**Cost:** The partials of such guests are read once more.

**What failed:** The [trial of joins](../join-trial.md) could run on earlier modules, but would refuse a service that joins by an id which its rows make unique, and whose answers are right.
