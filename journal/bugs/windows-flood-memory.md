# A few calls with several windows take a node to three times its `memory`

**Status:** Fixed.

**Found by:** the stress tester.

**How it showed:** Eight rankings over twelve windows took a node of 1,024 MiB to 3,199.

**Cause:** The tallies of finished windows have no lease, nor have the copies that join them.

**Fix:** An order with more than two windows scans one after another. After each, it leases room for all of them and their join, going by the size of those that it has.
If that is refused, it drops its windows and waits for that room until its deadline. An order that has no other to wait for needs only what it holds, so no estimate refuses a call for good.

**What failed:** Leasing three times each window's bytes as it finished, with all scanned at once, still peaked at 2,117 MiB, and all eight calls were refused.

**Test:** `test_calls_with_many_windows_stay_within_memory`.

**Cost:** Three or more windows are no longer scanned side by side (not measured), and an order that waits scans its first window twice. Windows that, [joined early](windows-wait-for-their-own-memory.md), still pass
nine sixteenths of `memory` get `422`. The join of an order that runs alone without its full room has no lease.
