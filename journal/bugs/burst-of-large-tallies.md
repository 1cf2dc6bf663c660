# Large replies were dropped or taken for silence, and ordered again for ever

**Status:** Fixed.

**Found by:** the `calls` and `stress` testers, at b4b186c.

**How it showed:** Of 60 calls with large tallies none was answered, hosts ran thousands of orders, and nodes passed `memory`. At 100 Mbit/s a single call of 9 MiB was never
answered.

**Cause:** A host put all its finished replies into one message, which could pass `message_bytes` or fill the queue. It counted as heard only once a whole message had
arrived. Either way the coordinator ordered everything again, and nothing counted the bytes.

**Fix:** A reply above 128 KiB leaves in pieces, of which 2 MiB are under way, and each piece is a sign of life. What waits is bounded by `peer_queue_bytes`, and leased
from `memory` on the host and on the coordinator. Beyond that the call gets `503`. An order is still repeated if its host is wholly silent for 400 ms.

**Test:** `test_a_burst_of_large_tallies_overflows_no_link`. `SlowLink.APartialThatTakesLongerThanAHostMayBeSilentIsSentOnce`, in the simulator.

**Cost:** A large reply is copied twice more. It was not measured. The wire has a new message.

**On starved cores:** With three nodes and their clients on one core, 45 of the 60 calls got `504` at their deadline, and hosts ran 144 of the 180 orders. So nothing hangs or is ordered again.
A door lets 64 calls of a route start on trust, and they share too little CPU to end in time. With more cores 45 were answered and 15 got `503`. Each was one run, and nothing was changed.
