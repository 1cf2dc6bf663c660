# `SIGTERM` cuts an answer that is still being sent

**Status:** Fixed.

**Found by:** the tester of the rescue's mends, at 19dbda9. No fix caused it; the one for [a stop](stop-cuts-calls-after-two-seconds.md) misses it.

**How it showed:** A client read 8.2 MB of rows at about 3 MB/s. The node got `SIGTERM` after the header, and ended at once, so the client had a `200` with 4.2 MB. Without the signal it took 2.6 s.
configuration.md says that a node answers the requests that it has taken, for up to 20 s. `Content-Length` shows the cut, so nothing is answered wrongly.

**Cause:** `Door` counts a request as answered when `respond` is called. `drain` then ends at its first idle poll, 20 ms later, and only what the kernel has buffered arrives.

**Fix:** Once the node has given its answers, the HTTP server waits until the large ones among them have gone to the kernel, up to 17 s after the signal. Later answers do not count.

**Test:** `test_a_stop_does_not_cut_a_large_answer[stops]` in `tests/clients/test_stop_during_an_answer.py`.

**Cost:** A slow reader can draw a stop out to 17 s.
