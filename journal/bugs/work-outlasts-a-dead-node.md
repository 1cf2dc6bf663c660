# A call whose own node had died went on until its deadline

**Status:** Fixed.

**Found by:** the fix of [abandoned queries](abandoned-query-runs-on.md), which left it.

**How it showed:** After a `kill -9` of a statement's entry node or coordinator, the other nodes worked on it for up to a minute.

**Cause:** Only a message from the dead node could have stopped them.

**Fix:** A host or relay whose connection to a coordinator breaks withdraws that one's subrequests. A coordinator whose connection to an entry node breaks cancels that one's calls without a key, unless they come again within half a second. Both leave alone what has under a second left.
Only one end may have seen the break, so both answer with an error that makes the other end ask again.

**Test:** `Orphaned.*` in the simulator.

**Cost:** A long subrequest starts again if its host's connection is reset, as it already did when the coordinator saw that too. No message is new.

**What is left:** A machine that loses power breaks no connection until something is sent to it. A call with a key runs on by design, so that its retry finds it.
