# One flow's waiting calls shut out every write of over 1 MiB at their node

**Status:** Fixed.

**Found by:** the `record` tester, at c1e4fcb.

**How it showed:** One principal kept 300 calls with bodies of 900 KB open on a node of 1 GiB. Another's write of 1.4 MB got `503 overloaded` ten times of ten.

**Cause:** A body counts in `bodies_in_flight_bytes` until its answer, and a flow's line is bounded only by count and time. So one line could hold all of the room.

**Fix:** The bodies of open calls share half of that room, and a flow may hold as much as it leaves free (`call/body_room.h`).

**Test:** `tests/overload/test_calls_with_large_bodies.py`.

**Cost:** A flow's calls with bodies over 16 KiB are refused once they hold a quarter of the limit, which is 128 MiB on a node of 4 GiB. Speed was not measured.
