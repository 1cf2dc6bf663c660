# A fork that an emptied node has joined sets sound replicas aside, and takes the catalog

**Status:** Fixed

**Found by:** the tester of the rescue's mends, by reading, at 19dbda9.

**How it showed:** Five nodes were stopped. Node 1 came back on a copy from when it was alone, rebooted and without seeds, and node 2 on an empty folder, so it joined node 1. When the other three returned, sound replicas on them were set aside, or they took the fork's catalog.

**Cause:** Every rule against forks knew only those with one voter. And a leader set itself aside as soon as another claimed its term, whichever of them was the fork.

**Until 0.6.0:** A fork can have a sound replica only as a learner, so a leader tells its learners how many voters it has. A learner turns down contradicting entries if its own history has more voters, or has the sender as a voter, or if the catalog does not place the group on the sender.
It answers with its configuration, and the smaller group's leader sets itself aside. A claim of the same term decides nothing; the entries that follow it do. A catalog that is kept on two nodes, and has never heard of a node of a larger one, counts as a fork too (`is_early_fork`).

A fork that has grown as large as the cluster cannot be told from it. That takes two emptied or new nodes beside the old copy. Take an only node A and a copy of its folder, and two runs:

1. The original grows to `{A, B, C}` and is stopped. Later the copy is started on another machine, and grows to `{A, D, E}`.
2. The node is moved: the copy is started on another machine, grows to `{A, D, E}` and is stopped. Later the original is started by mistake, and grows to `{A, B, C}`.

When C meets D, every disk and every message is the same in both runs but for the clocks' readings, on which no promise may rest. C is sound in the first and D in the second, and both sides have acknowledged writes. So a rule that sets either aside harms a sound replica in one run.
A rule that sets neither aside leaves two clusters under one name, which answer differently with no alarm. Setting aside raises the alarm and keeps the files.

**Fix:** The old copy [waits for the operator](../waiting-for-the-operator.md), so it has no leader and admits nobody. A fork can grow only if the operator vouches for an old copy, which is outside the assumptions.

**Test:** `OldCopies.FromAnOnlyNodeAdmitNoEmptyNodes`. For a mistaken word: `test_a_fork_that_has_grown_harms_no_sound_node` and the cases of `Fork`.

**Cost:** None was measured.

**What failed:** Turning the entries down without an answer. The sound replicas followed the fork's claim to lead, so they never elected a leader that would have set it aside, and reads lacked rows.
On paper, letting the side with the later reign give way in a tie. It is right in the first run above, and wrong in the second.
