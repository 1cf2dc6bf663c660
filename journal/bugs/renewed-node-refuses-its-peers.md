# After a shared certificate has expired, the advice of `status` takes the renewed node out of service

**Status:** Open

**Found by:** the procedures tester, at e132d73b.

**How it showed:** That node refused both peers, and its `status` spoke of a lost majority.

**Cause:** `certificates()` and `unreachable()` in `diagnosis.cc` do not allow for peers whose certificates have expired too.

**Fix:** None has been tried.

**Test:** None yet.
