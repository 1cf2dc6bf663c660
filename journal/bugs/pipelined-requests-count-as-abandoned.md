# A client that pipelined requests and closed its side got only the first answers

**Status:** Fixed

**Found by:** the API fix tester, in the rule against requests that lay unread

**How it showed:** Of 300 keyed writes on one connection, an idle node answered 30 to 70, and then said that the client had hung up.

**Cause:** The time behind the connection's own earlier requests counted as lying unread, and the closed side as a hang-up.

**Fix:** A pipelined request counts as abandoned only if the connection was reset, as it is when an earlier answer meets a client that has gone.
A write without a key still gets `504` if it waited for over a second, also behind its own connection's requests.

**Test:** `test_a_client_that_pipelines_and_closes_its_side_gets_every_answer` in `tests/clients/test_hang_ups.py`.

**Cost:** None.
