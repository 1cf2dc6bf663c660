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

## A copy on another machine

Copy B's folder to another machine, let the copy and A acknowledge a write, and start the original again without a reboot. Its boot memory
vouches for it. In `Moved.TheOriginalCannotElect` it then elected a leader with C, and the write was lost. With this fault in the nemesis, 20 of the first 226 seeds failed.

| Option | Why not, or why |
|---|---|
| A proof expires | only narrows the gap, and a long stop would need `declare-lost` when another replica is dead |
| Every start asks its peers | a plain restart would wait for a peer that is down |
| A copy is a new incarnation | needs a leader to change the members, so all nodes could not move at once; and a move must be told from a reboot |
| Peers keep the latest random mark | a late message from the original would win it back |
| **Peers keep the highest generation** | needs no leader and no clock, and a restart with proof changes nothing |

The plain rule needed three additions, each with a test:

- **The original may have the higher count**, by rebooting after the copy was made. So a node that is refused goes into doubt again while it runs, above the count that it was told.
  Every disk that is rolled back past a reboot takes this path too.
- **A voter that joins later may never meet the copy**, as followers do not talk to each other. So generations travel with whatever passes on a configuration.
  They enter the log before it, and so need no sync of their own.
- **Witnesses are counted by a coordinator**, which may know no generation. So witness and leader both mix it into the names that they give.

It costs a sync before the first answer to a node that has rebooted, and a number in each message. A move that is abandoned half way
leaves the original in doubt as well. Moves that were made under 0.2.0 are not known.

## Promotions

The rule chosen here was later deleted: see [doubt-and-swaps.md](doubt-and-swaps.md).

Simulator seed 188001, one of about 15,000 at e54a3e7, left a group without a leader for good. A leader had sent its last entries only to a learner, and came back on an old disk. A deposed leader's log named that learner as a voter,
so it was asked, and its entry became the floor. No voter reached the floor, the learner never stands, and each review found the floor still held.

| Option | Outcome |
|---|---|
| Let a learner stand when someone names it a voter | It would count votes under a configuration that it does not have. Not built |
| A review ignores learners, if the voters are odd in number (67bf8a3) | Ends the stall. The exception was needed because a leader of two could commit with its new third alone |
| **A review ignores learners, and a promotion needs a majority of the earlier voters too** | Chosen |
| Doubt also awaits the learners | A learner may have no replica that could answer. Not built |

We took the exception for a harmless corner. A second model saw that it was a hole in P1, and showed it on the Raft core: A and B vote, as after every empty disk. B is cut off, and A promotes D and commits a write with it.
A returns on a copy from before the promotion and asks only B, who knows of no voter D. They elect a leader without the write. No simulator seed or fault run had met this.
`AnOldDiskFromBeforeAPromotionBesideTwoVotersLosesNothing` fails without the rule.

The price is that B stays needed for one more round trip, as it was throughout D's copy. An empty entry follows the promotion, so that an idle group remembers that it is committed.

**The first form of the rule (938792d) could stall a group for good.** A node was `ready` once it held its promotion. `EveryVersionSurvivesNewDisksThatAreReadyInTurn` wipes the next disk in that instant, so the second voter never
acknowledged it. A follower is now caught up only when it knows that its configuration is committed. A new leader may not know that, so it also takes the word of any follower's commit index.

**One stall remains,** found by reading. If one of the two earlier voters dies for good before any survivor knows that the promotion is committed, the group cannot commit. The same loss a moment earlier, during the copy, also stops it.
