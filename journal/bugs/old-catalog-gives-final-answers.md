# A node with an old catalog gave final answers from it

**Status:** Fixed.

**Found by:** the `promises` and `clients` testers, at b4b186c.

**How it showed:** A node that was cut off answered `400` for good rows, and `200` for lists that lacked acknowledged changes. By such a
list, `service rollback` went back two versions.

**Cause:** When the catalog's leader was silent, lists and most refusals of a body fell back on the copy.

**Fix:** Lists need a confirmed copy (`wait_for_fresh_catalog`). Every answer to a write that no partition has vouched for, be it a refusal
of the body or the success of an empty one, passes through `Ingest::finish_if_current`. A refused read of a key has the same rule. Without
confirmation the answer is `503`. `status` and `declare-lost` still work without a leader.

**Test:** `tests/operations/test_old_catalog.py`, `test_what_cannot_be_confirmed_is_not_final`.

**Cost:** Without a leader of the catalog there are no lists, a bad row gets `503` after 2 s, and `load` cannot start, since it asks for the
schema.
