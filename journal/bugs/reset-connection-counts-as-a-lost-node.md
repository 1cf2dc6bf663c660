# A reset connection and one crash end a statement as if it had ended two nodes

**Status:** Open.

**Found by:** the checker of the promises. It came with [the bound on forwarding](call-ends-its-coordinators-in-turn.md).

**How it showed:** A coordinator paused and lost its connections, and its successor was killed. The statement got `58000` over PostgreSQL's protocol, where 0.9.0 answered it.

**Cause:** Every reset of a connection counts as the end of that node.

**Fix:** None yet. A node that is heard again in the same process should leave the trail.

**Test:** None yet.

**What failed:** Not tried. The bound stays, since a statement that ends a majority is worse.
