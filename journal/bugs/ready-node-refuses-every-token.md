# A node called itself ready while it refused every token

**Status:** Fixed.

**Found by:** the simulator, with seed 1079.

**How it showed:** Every group had its leader and every node was ready, but one node answered ten calls in a row with `503`.

**Cause:** A node that has heard a declaration of loss without a lease trusts no token until the catalog has recorded it, or for 10 s. Its readiness left that out.

**Fix:** It is not ready meanwhile, so that balancers pass it over. The wait itself stays, since the declaration may end the tokens.

**Test:** Seed 1079 of the simulator's sweep.

**Cost:** None.
