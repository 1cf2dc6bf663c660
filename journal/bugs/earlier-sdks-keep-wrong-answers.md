# Services of earlier SDKs kept their wrong answers, and nothing named them

**Status:** Fixed

**Found by:** the `operator` tester, at b4b186c

**How it showed:** 861 of 62,050 answers were wrong, all of tops by a `Min`, while all was said to be well.

**Cause:** A manifest did not say which SDK built it.

**Fix:** It has the SDK's revision, and `status` names each live service of an earlier one. For guest ABI 1, a partial in which a key without a value can spoil a top by `Min` is refused as `needs_rebuild`. Release 0.4.0 has revision 2 and 0.5.0 has 3, so the services of each earlier release are named.

Releases 0.7.0 and 0.8.0 refused a new deploy of such a module unless the operator accepted it, and went on running the live ones.

The rest cannot be mended from outside. A cut number, a write through a dangling reference or a filter that was left out happens inside the guest, and what reaches the host is a well-formed partial or plan that a right service could have made. A top without `keep` looks like a tally, and is ranked inside the reducer. The module is optimised code, so the SDK in it cannot be replaced. The only outcome without a wrong answer is to refuse every call of such a service. Level 3 does that, and `upgrade finish` waits until no such service is live, so that an upgrade [stops none](../earlier-sdks.md).

**Test:** `tests/upgrades/test_earlier_sdks.py`, above all `test_a_service_of_an_earlier_sdk_cuts_no_number` and `test_an_upgrade_stops_no_service_and_ends_with_none_of_an_earlier_sdk`.

**Cost:** Every service is built again for the upgrade, and after the restore of an older backup.

**What failed:** The [trial of joins](../join-trial.md) could run on earlier modules, but would refuse a service that joins by an id which its rows make unique, and whose answers are right.
