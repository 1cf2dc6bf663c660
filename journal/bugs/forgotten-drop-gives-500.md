# A table whose drop a rescue has forgotten gives `500`

**Status:** Open.

**Found by:** a review of the manual against the guarantees.

**How it showed:** The catalog went back to before a drop. Its table is listed, and calls get `500 table_missing` until it is dropped again or refilled.

**Cause:** The partitions have dropped the id for good, and nothing tells the catalog.

**Test:** `test_a_table_whose_drop_is_forgotten_gives_no_500` is an expected failure.

**What failed:** Weighed, not built. The catalog could recall the drop as it does a swap. But one partition cannot tell a drop from a swap whose successor only other partitions have, so all must be asked first, and a wrong guess would lose the table's name and schema.
