# A join by another key than the partition's was published

**Status:** Fixed

**Found by:** the `known` and `sdk` testers, at b4b186c

**How it showed:** A join through `std::map` gave 0 for 600, and so did one through `Map` when no partition had both sides. A scratch `Map` was refused as a join.

**Cause:** The check lay inside `Map`, and guessed from one partition.

**Fix:** Each partition now reports what its loops did with each `Map`, and the reducer puts that together. A stage over tables that are partitioned differently is refused, at the deploy and at each call, unless every input reads its `PartitionColumn` or its `Partial` has a tally for each input. Since 0.4.0 the coordinator also tries the stage on made-up rows before each plan, with the tables together and apart, and refuses it if the answers differ ([the design](../join-trial.md)). Since 0.5.0 its rows also hold negative numbers, those in the arguments, and those that the code compares with.

**Since 0.7.0:** `partition` takes one `Rows` or `Groups`, and there is no trial. Tables meet in [a `key`](../shapes.md), whose answer cannot depend on where rows lie, or each has a `row`.

**Test:** `Plans.AJoinIsRefusedThoughNoPartitionHasBothSidesAndAScratchMapIsNot`; `test_a_stage_whose_inputs_cannot_meet_is_refused` and `test_a_wrong_join_that_reads_both_partition_columns_is_refused` in `tests/sdk/test_service_checks.py`; and `tests/sdk/test_unseen_slips.py` and `tests/joins/test_joins_of_rare_values.py`, with `test_a_wrong_join_that_needs_two_rare_numbers_is_refused`.

**Cost:** Services must be built again. The partial of such a stage has one more small tally. A plan over two tables runs four more small invocations on the coordinator, which was not measured. A string literal of 2, 4 or 8 bytes is now compared by a call.

**What failed:** No rule of form was found that refuses the rest. A wrong join through a standard container has the same inputs and `Partial` as a right one, if it reads both partition columns or its tables are partitioned alike. `tallyhost test` shows it on sample rows. The trial misses a join that needs a number from a list in memory, or two rare values at once, and one in a function that fails on its rows. No finite trial can find all, since a function may join for one value only, such as that with a given hash. A declaration that a stage joins by the partition key proves nothing either: whoever wrote the wrong join would add it.
