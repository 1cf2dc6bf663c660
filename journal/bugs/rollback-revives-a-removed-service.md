# A rollback that raced a removal brought the service back

**Status:** Fixed.

**Found by:** the core tester, at b4b186c.

**How it showed:** Both got `200`, and the service went on answering with a new history.

**Cause:** The version was looked up in a node's copy, and committed as a plain deploy.

**Fix:** The entry names the version, and the state machine refuses it with `404` if that is no longer listed.

**Test:** `LateChanges.ARollbackDoesNotBringBackARemovedService`.

**Cost:** None.
