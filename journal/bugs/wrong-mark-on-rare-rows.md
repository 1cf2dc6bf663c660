# A wrong `additive` mark that showed only on rare rows was never caught

**Status:** Fixed in part. [The design](../rare-rows.md) says what is left, and why.

**Found by:** the `answers` and `known` testers, at b4b186c.

**How it showed:** A count of accounts with three chargebacks was wrong in 2,918 of 2,919 answers. A host that had proof told nobody, the call that found it was published,
and a restart forgot it.

**Cause:** Any 256 rows that added to any member of the partial earned trust for all of them. Later audits saw only samples, and each host kept its own verdict.

**Fix:** Trust is kept for each member. While one is untried, a shortcut's outcome waits for a check of all its rows. Whole partitions are also checked beside the
orders. Proof refuses the order, which makes the coordinator start the plan again plainly on every host, and it goes into the catalog.

**Test:** `tests/test_wrong_marks.py`. `test_rare_rows_that_add_to_a_common_member_never_give_a_wrong_answer` is the expected failure.

**Cost:** A stage with an untried member pays four scans of its window before its first reuse on each host, and may miss deadlines meanwhile. Checks beside the orders
take up to 1% of a core for each busy stage, and read old blocks. Neither was measured. The catalog has a new field and a new entry.
