# `SIGTERM` cuts an answer that is still being sent

**Status:** Open.

**Found by:** the tester of the rescue's mends, at 19dbda9. No fix caused it; the one for [a stop](stop-cuts-calls-after-two-seconds.md) misses it.

**How it showed:** A client read 8.2 MB of rows at about 3 MB/s. The node got `SIGTERM` after the header, and ended at once, so the client had a `200` with 4.2 MB. Without the signal it took 2.6 s.
configuration.md says that a node answers the requests that it has taken, for up to 20 s. `Content-Length` shows the cut, so nothing is answered wrongly.

**Cause:** `Door` counts a request as answered when `respond` is called. `drain` then ends at its first idle poll, 20 ms later, and only what the kernel has buffered arrives.

**Fix:** None was attempted. The stop could also wait for the HTTP server's unsent bytes.

**Test:** `test_a_stop_does_not_cut_a_large_answer[stops]` in `tests/test_stop_during_an_answer.py` is expected to fail. It is not strict, as it rests on the size of the socket's buffers.

**Cost:** None.
