# Steady writes of just over 64 KiB starved one of 50 MB

**Status:** Fixed

**Found by:** the `record` tester, at c1e4fcb

**How it showed:** On a node of 1 GiB with 40 clients that wrote 80 KB each, a body of 50 MB got `503 overloaded` ten times of ten.

**Cause:** A body above the room for large ones was taken only at a moment when no other was held, and nothing brought that moment about.

**Fix:** A refused body that needs over a quarter of `write_bodies_bytes` reserves its room for 3 s. Smaller bodies of over 64 KiB leave that free, so its retry fits.
The Python client and the commands give a node that refuses a body of over 1 MiB as overloaded a second try, before they go on to the next.

**Test:** `tests/overload/test_starved_writes.py`

**Cost:** Those bodies can be refused for 3 s after each such refusal, even if no retry comes. A retry that is later, or goes to another node, finds no reservation.

**What failed:** At first the project's own clients went to the next node after every refusal, so with three URLs they never met their
reservation. The loading fix tester found that.
