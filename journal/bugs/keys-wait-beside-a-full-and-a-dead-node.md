# With one node full and another down, some answered keys are not replayed

**Status:** Open. One attempt failed. Nothing is lost, and room on the full node or the return of the other ends it.

**Found by:** the promise tester, at a8fccec1. 0.7.0 does the same.

**How it showed:** Of three nodes, one was full and had fallen behind, and a second crashed. About half of the answered keys got `503` or `504`, though the third node had every result.

**Cause:** They are exactly the keys of the result groups that the dead node had led. A replay passes a fence, and a new leader passes none until it has committed an entry of its own.
For that it needs the full node, which has no room for the entries before it. The groups that the third node led already go on replaying.

**What failed:** A new leader was let through the fence if it knew its whole earlier log to be committed. 14 of 50 keys were still refused on a quiet cluster and 19 under load, against 19 without the change.
Probably a follower rarely knows that of its last entry. The change would also break the rule that a fence settles every overdue command of earlier leaders.

To replay without the fence is wrong: an entry that the node cannot tell to be committed may be an acknowledged erasure, and the result would be served after it.
Weighed, not built: a read that confirms the leader by a round, and then searches the unapplied entries for an erasure. A follower of a result group learns of a commit only with the next entry,
so the last one is always in doubt. That is a result, which stays refused, or a step of ageing, which comes every 10 s and may have expired the result. So the search would also have to know what each step expires.

**Test:** `test_answered_keys_are_replayed` in `tests/disks/test_full_and_down.py`, a strict expected failure: it ends whichever of the two sound nodes leads more result groups. It does require every key's first answer once there is room.
