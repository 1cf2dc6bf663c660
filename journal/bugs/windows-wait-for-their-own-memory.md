# A call with many windows waits for memory that it holds itself

**Status:** Fixed.

**Found by:** the services tester, at 192fa76c.

**How it showed:** On idle nodes of 512 MiB, a top 3 over 16 windows of 600,000 long keys got `503 no_memory` at every try, which blamed other work.

**Cause:** An order kept each finished window whole, with its own copy of the keys. The next scan found no room beside them, and was started again until the deadline.

**Fix:** Finished windows are joined once they take an eighth of the cap on a partial, and half as much as the last join. A join has each key once, so that call is now answered.
If an order holds over a tenth of `memory`, a scan that finds no room gets five tries. The call then gets `422` if no other work has more than a small lease, and otherwise `503`.

| Keys of 100 bytes in twelve windows, on one node of 512 MiB | Before | After |
|---|---|---|
| 250,000, 450,000, 520,000, 600,000 and 800,000 | `503` | `200` |
| 1,200,000 | `503` | `422` |

**Test:** `test_windows_need_room_for_their_common_keys_only_once`, `CompositeRun.WindowsThatAreJoinedEarlyGiveTheSameAnswer` and `WindowRoom.AScanThatWaitsOnlyForItsOwnWindowsIsRefusedForGood`.

**Cost:** Each early join copies the last one. Six calls over twelve windows of 150,000 such keys, with their set-up, took 14.6 s instead of 9.8, in one run each. Beside other large work, such a call gets its `503` sooner. Memory without a lease, such as that of a burst of writes, is not seen as other work, so it can bring the `422` about.
The largest calls that are answered still [pass `memory`](mixed-load-passes-memory.md).
