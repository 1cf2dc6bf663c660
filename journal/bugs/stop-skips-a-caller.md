# The message of a stopped function could skip its caller

**Status:** Fixed

**Found by:** the project's own tests. `test_u2_hostile_functions_cost_only_their_own_calls` failed once.

**How it showed:** An endless loop in `misbehave` was reported as "in memcmp, called from Hostile::partition".

**Cause:** The names come from the chain of frame records. A function that is stopped as it is entered or left has no record, so its caller was skipped.

**Fix:** A word on top of the stack is named too, if it follows a call of the stopped function.

**Test:** `ProgramTest.AStopNamesTheCallerOfAFunctionThatIsBeingEnteredOrLeft`. Without the fix, 20 of its 40 stops fail.

**Cost:** None.
