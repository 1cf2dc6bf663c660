# A write without a key still applied if its client hung up within 250 ms

**Status:** Fixed

**Found by:** the API fix tester, as a gap in the fix of [the abandoned write](abandoned-write-applies-later.md)

**How it showed:** A client gave up a delete after 200 ms. The node sent it on seconds later, and it erased a row that had been acknowledged since.

**Cause:** So early an end of input was taken for a client that closes only its side. A full close looks the same. A line end that came after the
request also stopped the reading, and so hid any hang-up.

**Fix:** The node sends such a client the first five bytes of the response ahead. One that has gone answers with a reset, which the node looks for
every 20 ms. Line ends after a request are passed over at once.

**Test:** `tests/clients/test_hang_ups.py`

**Cost:** A timer for each half-closed request; not measured. A client whose link is cut just after it hung up sends no reset, so only a key is a full guard.
