# After a new schema, a service or a rollback reads another column or order, or gets `500`

**Status:** Fixed.

**Found by:** the checker of the record, and the tester of services.

**How it showed:** A service that summed a renamed column summed its namesake once a new schema had left the first out, and so did a rollback. After a rename of a key or a sort column, any new schema gave calls `500`, or a rollback another order.

**Cause:** A new schema keeps no holes, which alone kept a former name from a later column. The former key and order were noted by their present names, and compared with those of the deploy.

**Fix:** The swap notes in each version the names that it has lost, and its former key and order by its own names, and only if they change. A change, a rollback and a call use the same checks. See [the decision](../what-outlasts-a-new-schema.md).

**Test:** The tests of services and rollbacks in `tests/columns/test_new_schemas.py`.

**Cost:** A field of level 4. What a new schema of 0.9.0 has left out is not known, so a version from before one should be deployed again, and not rolled back to.
