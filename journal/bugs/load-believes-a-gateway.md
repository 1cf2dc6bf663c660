# `load` ended well on a gateway's own JSON

**Status:** Fixed.

**Found by:** the connectors tester, at eff5589.

**How it showed:** A gateway passed the `GET` of the schema, and answered the `POST` itself with `{}`. `load` printed "0 inserted" and exited with 0.

**Cause:** Any object of numbers passed for counts. The [fix for the other commands](gateways-json-passes-for-a-token.md) had missed this one.

**Fix:** One function reads the answers to all of a load's inserts and looks, and wants both counts that a node always sends.

**Test:** `tests/loading/test_load_through_a_gateway.py`.

**Cost:** None.
