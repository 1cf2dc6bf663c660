# Hosts that are all starved pass their leaders around, and a host that was away gets them back late

**Status:** Fixed, for the causes that we could reproduce.

**Found by:** the tester of limits, as leads that it saw once on shared cores. They were reproduced in unit tests only.

**How it showed:** Twelve hosts that were all stopped for a third of the time changed 80 leaders in 50 s. A host that was paused once led nothing for 30 s. A healed zone led next to nothing 21 s later, while its stand-ins missed calls.

**Cause:** A host asks at its worst moment, and a follower answered with its mean. One long pause counted as being stopped often, and so as a loan. And a returning host waited up to 45 s for new sums, which its stand-ins lacked too.

**Fix:** A host that is stopped for over 15% of the time names its worst wait. A loan needs stops in two windows. A host that has been warm asks its stand-ins, and takes a partition back at once from one that is overloaded and as cold. It borrows nothing until its links are back.

**Test:** `Lending.LittleMovesWhileAllHostsAreStarved`, `Lending.OnePauseIsNoLoan` and `Lending.AHostThatWasAwayWaitsForItsSumsOnlyWhileItsStandInsHaveThemOrHaveRoom`.

**Cost:** The twelve still change 5 to 10 leaders in 50 s. With stops of up to 400 ms that come seldom, they change 33, by elections, as those outlast the patience with a silent peer.
