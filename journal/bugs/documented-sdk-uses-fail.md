# Uses of the SDK that its page describes failed

**Status:** Fixed

**Found by:** the `sdk` and `usage` testers, at b4b186c

**How it showed:** A stage's `budget` was ignored, scratch tallies ran out of memory, a reducer could not read its `Keys`, `in()` of `int32` did not compile, and `test` refused a named time zone.

**Cause:** Each was used only in the way of the examples.

**Fix:** A stage's budget raises the call's caps. Only the tallies of a `Partial` open dense sums. Keys always reach the reducer. `in()` takes any list that converts exactly, and `test` finds zones as a node does.

**Test:** `sdk/test/doors_test.cc`, and in `tests/sdk/test_service_checks.py` the routes `roomy` and `scratch` and `test_the_test_command_takes_a_named_time_zone`.

**Cost:** Services must be built again. A call copies its keys once more, which takes about 15 µs for 1,000.
