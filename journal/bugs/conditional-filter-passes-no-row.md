# A filter by `flag ? args.country : std::nullopt` passes no row in a reducer

**Status:** Fixed

**Found by:** the author tester, at d0bcc98. 0.4.0 has it too. e20ee09 adds a case that 0.4.0 answers rightly.

**How it showed:** A reducer lists a tally that has a null key, and returns `scan(land == (home_only ? args.where : std::nullopt))`. With `home_only` false the filter should be off. The call gets `200` and counts 0 of 500 rows.
If the reducer has read no null, it counts all 500, so a test on clean samples does not show it. With the choice kept in a variable, the call ends with `500`, as the changelog says of "any other empty optional of a like type".
The same happens after a `Max` of no values, with `amount >= (flag ? args.least : std::nullopt)`.

Since e20ee09, the known issue "compares an absent argument with an empty measure ... ends its call" can also be a wrong `200`. After `if (high > args.least) ...`, both `amount >= (flag ? std::nullopt : args.least)` and `amount >= std::move(args.least)` pass no row. 0.4.0 passes every row for the second.

**Cause:** `Column::Bound` takes any const temporary optional for one that comes straight from a measure (`Measured`), and then lets no row pass where it would end the call. A reducer's `Args` are const, so `flag ? args.x : std::nullopt` is a const temporary too, and so is `std::move(args.x)`.

**Fix:** What a measure of no values gives has a mark of its own, and only a const temporary with that mark passes no row. Any other is judged as a variable is: an absent argument turns the filter off, and an empty optional that may be a null ends the call.

**Since 0.7.0:** A reducer says [`if_given`](../arguments.md#optionals), and any other empty optional ends the call. Nothing is marked or run again.

**Test:** `test_a_filter_that_a_condition_turns_off_passes_every_row` in `tests/sdk/test_absent_arguments.py`.

**Cost:** Services must be built again. After a null, `flag ? args.x : std::nullopt` ends the call if it chooses `nullopt`, with the advice to write `flag ? column == args.x : Filter{}`.
