# A lone call with many large windows scans until its deadline

**Status:** Fixed.

**Found by:** the tester of [the lease for windows](windows-flood-memory.md), which caused it.

**How it showed:** On an idle node with 512 MiB, calls with nine or more windows of 150,000 keys used a core until their deadline, and got `503` or `504`.

**Cause:** When the account's share of the moment refused an order's windows, it dropped them. Holding nothing and being alone, it was let in at once, and scanned them again.

**Fix:** A lone order keeps its windows and goes on. Those that could never fit still get `422`.

**Test:** `WindowRoom.ALoneOrderIsRefusedOnlyForGood`. `test_a_lone_call_with_many_windows_does_not_wait_for_itself` checks the node's peak, and can pass without the fix.

**Cost:** Some windows of one order may have no lease. They shrink the share at the account's next review.
