# A block that could not be opened never counted as damage

**Status:** Fixed.

**Found by:** the core tester.

**How it showed:** One leader got `EIO` at `open`, kept leading, and calls got `503 block_unreadable` without end.

**Cause:** `Block::open` took every error but a missing file for a passing one.

**Fix:** Any error but a shortage is damage once it has lasted 2 s. The replica goes on from its own files if they can be read again.

**Test:** `test_a_leader_that_cannot_open_its_blocks_gives_way`.
