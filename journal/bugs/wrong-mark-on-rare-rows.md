# A wrong `additive` mark that showed only on rare rows was never caught

**Status:** Fixed

**Found by:** the `answers` and `known` testers, at b4b186c.

**How it showed:** A count of accounts with three chargebacks was wrong in 2,918 of 2,919 answers. A host that had proof told nobody, the call that found it was published,
and a restart forgot it.

**Cause:** Any 256 rows that added to any member of the partial earned trust for all of them. Later audits saw only samples, and each host kept its own verdict.

**Fix:** An order reuses partials only once a check of a whole window vouches for it, and runs plainly until then. Trust is also kept for each member, and whole partitions are checked beside the
orders. Proof refuses the order, which makes the coordinator start the plan again plainly on every host, and it goes into the catalog.

**Since 0.7.0:** The marks are not read, and only [a `row`](../shapes.md), which can keep no state, is cut.

**Test:** `tests/sdk/test_wrong_marks.py`; `test_rare_rows_that_come_after_the_check_and_add_to_a_common_member_never_give_a_wrong_answer`.

**Cost:** After each deploy and restart, a host checks each additive stage up to 64 times, or on about 33 million rows or its longest window, at four scans each. Calls that no habit has
prepared run plainly meanwhile, so a long window is refused for about five times as long as before. Checks beside the orders take up to 1% of a core for each busy stage.
None of that was measured. The catalog has a new field and a new entry.

**What failed:** 0.3.0 checked a whole window first only while some member was untried, so rare rows that added to a common member gave wrong answers from the start. It also
counted a check that ended in an error as passed: a function that could not hold a whole partition was never checked at all.
