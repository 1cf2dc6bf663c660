# Calls over windows with keys of their own take a node to twice its `memory`

**Status:** Fixed.

**Found by:** the tester of known issues, at 13bb2623.

**How it showed:** Eight calls over 16 windows of 50,000 keys each took a node of 1 GiB to 1,753-2,380 MiB.

**Cause:** A join has every key in every window, but was leased by the size of the windows, with a lease that could not be refused. It was then copied once more. Merged tallies had no lease, nor had a running tally that its cache had dropped while a call still used it. And a host merged all its slices of a shuffle at once, which held the tallies three times more.

**Fix:** Each of these takes a lease of its true size, and a join is written once, into a buffer of that size. An order that is refused drops its windows and waits its turn. A host takes one slice of a call at a time for each 512 MiB of its memory, and the cache of running tallies gives way to work. See [Leases that know their call](../leases-of-a-call.md).

**Test:** `test_joins_of_windows_take_turns_or_are_refused_for_good`, `test_nodes_stay_within_memory_with_three_times_the_keys` and the `Windows` tests.

**Cost:** A call that needs over 11/16 of `memory` on one host gets `422`, where it used to be answered beyond `memory`. An order whose join is refused scans again, and of several very large calls at once some get `503`.
