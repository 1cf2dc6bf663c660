# Bugs that the simulator found

Seeds are left out, since they change with every change to the code. Each entry names the test that now holds it.

**A group waited for ever for a node that had been drained.** If the entry that removed a voter was the last in an idle
group's log, no disk recorded that it had been committed. After a power loss everywhere, the replicas in doubt took the
earlier configuration as the settled one and waited for the removed voter, which had been switched off. About one seed in
eight showed it. The leader now logs one more entry once a removal commits. `AClusterBootsWithoutANodeThatWasDrained`.

**Losing one node's disk twice could end a group.** A wiped node came back as a learner and was promoted before its former
self was removed, so for a moment the voters were A, B and two disks of one machine. A second wipe left two of four, and no
majority ever again, though only one machine had failed. 7 of 200 seeds. A voter that is gone is now removed before its
successor is promoted. That took four tries. The first removed any silent voter first. After a quick restart the former disk
was not yet suspected (1 of 300 seeds), and when the removal had to wait for a third voter, the leader promoted anyway (1 of
3,000). Then the rule itself proved too wide: it dropped a healthy voter that was briefly cut off, and one wipe of the
remaining two ended the group (1 of 8,000). Only a replaced or lost disk now goes first.
`AVoterThatIsOnlySilentStaysUntilItsSuccessorVotes`,
`LosingTheDiskOfOneNodeAgainAndAgainLeavesEveryGroupAMajority`.

**Changes to the catalog starved repairs.** With a dead node, each sweep waits 500 ms for it, and a node's report of finished
moves counted only if the catalog had not changed meanwhile. A harness mistake repeated one change every 500 ms, and no move
ever finished. Reports no longer depend on unrelated changes.

**A paused coordinator refused all calls for twice the pause.** Admission took the time that a handler had waited as the
length of the queue, and believed it until that much time had passed again. An idle node answered `overloaded` for seconds.
2 of 1,200 seeds, as it had to happen just before the faults ended. A report now expires unless it is repeated.
`AReportCountsOnlyWhileItIsRepeated`.

**A retry was refused as a misuse of its own key.** Another request under the same key reached a new leader that had not yet
applied the stored result, missed it in its unfenced look-up, and so counted as the key's owner. The true retry then got
`422` in place of its result, which breaks P3. 1 of 6,000 seeds. The refusal now follows a fenced look-up.
`ARetryGetsItsResultWhileAnotherRequestMisusesItsKey`.

**A replica in doubt never heard of the new voters.** It had missed a move, so it asked only the old voters, of which one had
been drained and the other wiped and declared lost. The new voter asked it for votes all the while, and was ignored. 1 of
8,000 seeds. A replica in doubt now also asks whoever makes contact. So does one that reviews its floor, which at
first forgot its callers with each new round of questions (1 of 4,000 seeds of moves and lost disks). `AReplicaInDoubtLearnsOfNewVotersFromOneThatCalls`,
`AReviewOfTheFloorRemembersWhoCalled`.

**A new leader undid a finished move.** Its copy of the catalog was a second old, which counted as recent. It put a drained
node back among the voters just as that node was marked removed and switched off, and after a power loss the group waited for
it. 1 of 9,000 seeds of moves and lost disks. A leader now changes members only after a fenced refresh of the catalog that
began in its own term. `ANewLeaderWithAnOldCatalogDoesNotUndoAMove`.

**Not a bug: a drained node that came back.** In 2 of 30,000 seeds a node lost its disk while it was drained, joined again as a
new member, as a node on an empty disk should, and was then switched off by the simulated operator. Moves to it waited for
`replace_absent_after`, longer than the check allows. The operator now declares such a node lost when it shows as absent.

**A disk could no longer be declared lost.** The catalog remembered a node's last eight disks. A node was wiped more often than
that while one group still listed its earliest disk as a voter, and the replicas in doubt then waited for a disk that no
declaration could name. 1 of 6,000 seeds of moves and lost disks. The catalog now remembers 256, which moves the bound and does
not remove it.

**A replica waited 40 s for a snapshot from a node that had left.** The time allowed for opening a snapshot doubled with each
timeout, whichever source had been silent, and the replica's old member list still named a node that was switched off. 2 of
100,000 seeds. Each source now has its own count. Both seeds pass with this change alone.
`R4_ASourceThatIsGoneDoesNotLengthenTheWaitForAnother`.

**Not a bug: clients that ignored `Retry-After`.** In 2 of 100,000 seeds, with 36 nodes and room for two calls on the only
coordinator, the final audit retried every 200 ms and was rightly refused for that. After an `overloaded` refusal it now waits as long as it is told, with
the same number of tries and the same ten seconds. The first form of this waited after every 503, which was less strict: it would have
passed a node that still had no leader after two seconds. Seeds 1 to 100,000 but for 94,801 to 95,980 passed under that form (77d9459).
Those 1,180, the two above and the first 2,000 were then run under the strict one.

Seeds 1 to 100,000 passed on 0902f05, under the strict form of that rule and with relays in about half of them. Seeds 200,001 to 230,000 passed on 78a358b.

**A read of one key answered 500 for a damaged block.** The replica reported the damage and handed over its group, but the reader took the error for final. About one seed in 2,000 at e54a3e7, among them 126021 and 3000895.
The read now asks the next leader, as a call does. The same run found [a stall after a promotion](old-disks.md#promotions).
`AReadOfOneKeyGoesOnToTheNextLeader`.

**Open: a replica asks nodes that have left for a copy.** Seed 11800146 at 938792d. A replica that had long been without room knew only an old list of members, two of whom had left. It asked those in turn,
with a timeout that doubles for each, and still lagged a minute after the faults. The other two replicas served. Asking the leader again after each timeout would probably end it.

That was the one failure among 62,175 seeds at 938792d. At a7161dc 58,150 seeds passed, mostly the same ones, and every planted bug was caught. Nothing was changed for that failure.
