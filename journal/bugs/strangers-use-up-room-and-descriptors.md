# Without a token, declared bodies, half handshakes and silent connections stopped a node

**Status:** Fixed.

**Found by:** the `guards` tester, at b4b186c.

**How it showed:** 512 heads shut out all writes over 16 KiB. 4,000 handshakes of 9 bytes took 592 MiB. With 1,024 descriptors, silent
connections halted the node.

**Cause:** Any endpoint had room reserved for a declared body. Handshakes had no bound, and two allowances ignored the limit on open files.

**Fix:** Endpoints without a body take 16 KiB, and chunked bodies are held to their endpoint's limit. Room is reserved ahead only within its
first half. A handshake is dropped once 1,024 newer clients have come. The allowances for refused clients and unknown peers follow the limit
on files. Framing that a proxy may read otherwise is refused as well.

**Test:** `tests/overload/test_request_bounds.py`.

**Cost:** When over half of the room is in use, a body may be refused halfway. A client may lose its handshake in a storm of over 1,024.
