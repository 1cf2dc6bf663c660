# A small JSON body or a long list froze the loop, and long names grew the catalog

**Status:** Fixed.

**Found by:** the `guards` tester, at b4b186c.

**How it showed:** 322 KiB of empty objects stopped a node for 31 s, and 50,000 rights stopped all for seconds. A restore's last step
recorded a table without a schema.

**Cause:** The parser's hook and its ordered objects are quadratic. Lists, names in a path and restored tables were not checked.

**Fix:** One linear pass checks the shape, with at most 64 fields an object. A right lists at most 1,000 names, a name in a change's path
has at most 63 characters, and restored tables are validated.

**Test:** `tests/overload/test_request_bounds.py`. `LastStepOfARestore.RecordsNoTableWithoutASchema`, in the simulator.

**Cost:** A principal with over 1,000 names in a right keeps them, but cannot be put again as it is.
