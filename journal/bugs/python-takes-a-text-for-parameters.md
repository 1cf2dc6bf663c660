# The Python client answers for another key if `params` is a text

**Status:** Fixed in 0.10.0.

**Found by:** the tester of clients and connectors.

**How it showed:** `query(sql, ("42"))` gave the balance of account 4.

**Cause:** `list(params)` takes a text apart, and a node does not mind parameters that a statement never names.

**Fix:** Texts, bytes, mappings and sets are refused as `params`.

**Test:** `test_params_without_an_order_of_values_are_refused`.

**Cost:** None.

**What failed:** Not done: refusing unused parameters on the node, which would break programs that pass the same list to several statements.
