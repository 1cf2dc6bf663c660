# A wrong join through `keys()` or a tally was published

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** A loop over one `Map`'s `keys()` that searched another gave 250 for 2,000, as did joins through a local `Tally`.

**Cause:** A use was checked only within a loop over an input or a `Map`, and tallies were not checked.

**Fix:** A `find` that misses outside the loops is taken to come from the input whose keys were last listed. A tally notes which inputs fill it, and checks a `find` from another, if every input reads its `PartitionColumn`. That check sees one partition at a time, and `[]` outside the loops is not checked. The [trial on made-up rows](../join-trial.md) now refuses both of those, unless the join needs values that its rows lack.

**Since 0.7.0:** `partition` takes one `Rows` or `Groups`, and there is no trial. Tables meet in [a `key`](../shapes.md), whose answer cannot depend on where rows lie, or each has a `row`.

**Test:** The cases `join_by_keys` and `join_from_tally`, and `test_a_join_that_searches_a_tally_is_refused`, in `tests/sdk/test_right_services.py`; the case `subscript` in `tests/sdk/test_unseen_slips.py`.

**Cost:** A store for each use of a tally's `[]`; not measured. A `find` of a constant that misses just after another input's keys were listed is refused too.
