# Old disks

The rule of doubt and floor comes from the starting design, whose model had no membership change and no check of
progress. Both needed additions. Each is a named test.

**A disk can be older than a replica.** Roll a disk back to before a group came to it, and there is no replica to put in
doubt: the next append or `found()` makes a fresh one, which votes. So the node remembers for ever that it once booted
without proof, and every replica it gains starts in doubt.

**That would stop repairs.** Every node reboots some day. A learner on it that replaces a dead voter would wait for that
voter's answer. Trusting the leader's word that it is only a learner is unsafe, since the leader may be deposed. So a
learner's doubt ends when a leader that does not list it as a voter answers, with a majority that holds an entry of that
leader's term. No earlier promise of the learner can then decide anything.

**Which voters to ask.** The union of all the voters ever named waits for nodes that left long ago. The replica asks
those of the newest committed configuration in any answer, and of any later one. A configuration is known to be
committed once a later one exists.

**A tombstone keeps the term, the vote and a floor.** Deleting a replica is then no worse than rolling it back and
resolving the doubt, so a stale notice of removal or a return to the same group needs no further rule.

**A floor can be out of everyone's reach.** Let A alone hold an uncommitted entry, reboot all three so that B and C take
it as their floor, then lose A's disk. No log reaches the floor, and there is never another leader, though only one disk
was lost. The random test met this in 2 of 4,000 seeds. Now a replica that stays leaderless behind its floor asks every
voter again, for what its log really holds, and lowers the floor to the longest. A committed entry is always on some
voter unless a majority has lost it, and that is outside the promise.

**What it costs.** In simulation a group serves again within 500 ms of a power loss on all its nodes
(`R3_PowerLossEverywhereKeepsWhatWasAcknowledged`). The real cost is the one that the design accepted: a reboot while
another voter is down stops the group until that voter returns or is declared lost.
