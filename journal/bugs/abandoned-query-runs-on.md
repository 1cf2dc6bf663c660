# A query went on after its client had gone, and a few such starved the later ones

**Status:** Fixed.

**Found by:** the tester of limits, at 13bb2623.

**How it showed:** After 20 slow joins were given up, two cores stayed busy with no client, and an ordinary query got `504`.

**Cause:** A query's meter read neither the flag of a withdrawn order nor any clock but its thread's, and a coordinator set no such flag. A cancellation went only to the last coordinator, and a service's call was never cancelled.

**Fix:** The meter reads the flag and the steady clock. `Execution::finish` sets the flag, and queued work looks at it first. Every coordinator that may have the call is told. A service's call without a key stops too, if its deadline is over a second.

**Test:** `test_a_call_stops_once_its_client_has_hung_up`, `Meter.*`.

**Cost:** One load and one reading of a clock for each millisecond of work.

**What failed:** It left [first scans](a-first-scan-outlasts-its-caller.md) and [the calls of dead nodes](work-outlasts-a-dead-node.md), which were mended later.
