# A call's 504 comes just before its deadline, and its retry is late

**Found by:** the simulator's storm of ten times the goodput through relays, which failed with one late answer after unrelated changes of timing.

**How it showed:** A client that retries until its deadline got an answer after 890 to 1,005 ms. That happened at 3 of 12 rates from 400 to 444 calls/s. The code before those changes had it at 2 of 36.

**Cause:** A coordinator gives up 5 ms before the deadline, so that its refusal, which names the cause, is the one that arrives. The entry node passed that on at once. The client still had 2 to 5 ms, and sent the call again with a whole new deadline.
So an overloaded cluster worked on a call that nobody could wait for.

**Fix:** The entry node holds such a refusal until the deadline, as it does its own.

**Test:** `HeldRefusal.OfACallThatRanOutOfTimeComesNoSoonerThanItsDeadline`. None of the 12 rates has a late answer now. The same 2 to 7 calls of about 42,000 still miss at three of them, as `slow_partitions`.

**What failed:** We first suspected [batches](../batches-and-slow-disks.md), and the test did pass once those were changed. But with them switched off, the same three rates had the same late calls.

**Cost:** Such a 504 comes up to 9 ms later, and its call keeps its room in the window for that long.
