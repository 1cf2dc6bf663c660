# `.keys()` applied to whatever column partitioned each table

**Status:** Fixed

**Found by:** the `usage` and `known` and `sdk` testers, at b4b186c

**How it showed:** Keys of cards emptied a table of merchants, a table that was made again answered for other keys, decimals were taken for integers, and a second `.keys()` replaced the first.

**Cause:** A plan held bare values.

**Fix:** A manifest lists every declared `PartitionColumn`, and a plan has its keys' type and may name their columns. Each call checks them. For a service that declares none, as all earlier ones, the catalog notes the partition column when its table is dropped. A second list narrows the first.

**Test:** `test_keys_*` in `tests/sdk/test_service_checks.py`, and `Plans.ASecondListOfKeysNarrowsTheFirst`.

**Cost:** Guest ABI 3 and catalog format 4. For a service of an earlier SDK, tables with differently named keys of one type prove nothing, so that case takes a rebuild.
