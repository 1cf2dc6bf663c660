# Guests were handed the node's heap, and the strings of deleted rows

**Status:** Fixed.

**Found by:** the `guards` tester, at b4b186c.

**How it showed:** A service that answered with its chunk buffer showed values of a table that it could not read, and an address that had
been deleted and purged.

**Cause:** Columns are copied in whole vectors, which bring up to 56 bytes from behind the last row. And each chunk got the column's whole
shared dictionary, which only grows.

**Fix:** A finished chunk has zeros behind each array. It gets only the strings that its rows use, numbered anew, since codes of one chunk
must be distinct strings.

**Test:** `OwnRows.AChunksBufferHasNoByteOfARowThatIsDeletedOrNotSelected`.

**Cost:** One or two more passes over the codes of each string column of a chunk. It was not measured.
