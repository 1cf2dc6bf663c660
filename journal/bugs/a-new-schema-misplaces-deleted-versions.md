# A new schema drops live rows as stale, and brings deleted ones back

**Status:** Fixed.

**Found by:** the checker of the record, and the tester of operations.

**How it showed:** After a key went from `int64` to `decimal(12,2)`, the live `1.00` was stale against the deleted `100`. With the key's columns in another order, or another `partition_by`, deleted rows came back. A later version column could get a dropped one's id, and so its deletes.

**Cause:** The hash took raw units by position, and the versions were given up only if the key's names changed.

**Fix:** A schema inherits the order and the scales by which its key is hashed, and gets a new era where that cannot be. Another `partition_by` needs `--forget-deleted`, and the command says whenever versions are forgotten. No column id is given out twice. See [the decision](../what-outlasts-a-new-schema.md).

**Test:** The first four of `tests/columns/test_new_schemas.py`, and `tests/columns/test_schemas_at_random.py`. The tester's script of another `partition_by` does not know the flag, so a copy was run that expects the refusal, checks that it changed nothing, and then gives the flag.

**Cost:** A field of level 4. Until the upgrade is finished, a new schema is refused for a table with versions, and in a cluster that has had a service.
