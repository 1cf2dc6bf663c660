# A large write was refused beside any small one, and a large read never ended on a slow link

**Status:** Fixed.

**Found by:** the `stress` tester, at b4b186c.

**How it showed:** Beside 32 writers of single rows, 30 of 30 tries of 53 MiB got `503`. A read of 32 MiB at 100 Mbit/s was started again
every 2 s.

**Cause:** A body over three quarters of the room needed all of it to be free. A read had a fixed patience.

**Fix:** One body of each kind, large or small, is always taken, and small ones keep their quarter. A read's patience doubles each time that
it runs out, and that of a stored result follows `Tallyhost-Deadline-Ms`.

**Test:** `tests/overload/test_request_bounds.py`, `test_small_writes_do_not_starve_a_large_one`.
`test_a_stored_result_is_awaited_for_as_long_as_the_deadline_says`. `SlowLink.AReadOfRowsIsAwaitedForLongerEachTime`, in the simulator.

**Cost:** A node may hold one large body more than `write_bodies_bytes`.
