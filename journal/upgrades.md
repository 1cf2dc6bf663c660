# Upgrades node by node

Up to 0.6.0 the handshake demanded an equal wire version, which had reached 10 in seven releases. So every upgrade stopped all nodes, and the only way back was a backup. The struct encoding could read old
bytes, but always wrote every field, and a reader refuses fields that it does not know. One added field anywhere made a new node unintelligible.

Now the catalog has one *level*. A program writes the formats of the cluster's level, and only the operator raises that. [The manual](../docs/upgrades.md) has the user's view.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How an old reader copes with a new field | It never sees one | Skipping unknown fields needs a length on each, on the hottest paths. Worse, an old replica would skip a field that changes an entry's effect, and differ in silence |
| How a writer leaves a field out | `Since<N, T>` takes a value only at level N, and is not written while it has none | An encoder that knows the level needs it at some 300 calls, or a global one, which the simulator's many nodes cannot share. It would also make a checkpoint's bytes depend on when a replica heard of the finish |
| One number or one for each format | One | Versions that each connection agrees on do nothing for log entries, which every later replica reads |
| Who raises it | The operator | Raising it when the last node arrives takes the way back away just when the new release first runs alone |
| How the catalog knows the programs | They are part of a node's profile, so the join that exists records them | A census by sweeps is lost with its leader, and could not be checked inside the entry that raises the level |
| Who holds a finish back | A node with the old program, and one that does not answer | The record alone would let a finish pass while a stopped node is getting its old program back |
| How a folder refuses | A file with the level alone, written before the level is used | The copy of the catalog has it too, but an old program may not decode that, and would take it for damage |
| The archive | Goes on | It took a new base whenever its writer's release changed. The catalog's leader moves several times in a mixed cluster, and each break lost times. Replicas of both releases must apply entries alike anyway |

A node can store an entry of the new level before it has heard of the finish. If the old program is put back in that moment, it stops at that entry, or at its first handshake, whichever comes first.

## Proving it

| Way to get a second program | Cost | |
|---|---|---|
| Build the last release in CI | A whole second build, and 0.6.0 has no levels | Right from the next release on, by hand |
| A switch in the product that pretends to be older | None | The old program would still understand everything, and the switch would be dead code |
| A patch, of which only the touched files are compiled and linked ahead of the libraries | Three files and a link | Chosen. It is also the manual's example |

The simulator cannot have two sets of formats in one process. It swaps the programs' ranges of levels at random among its other faults, and checks when the level rises.

## Catching a change without a level

A list of types in a test misses the next one that someone adds, and cannot name those that are private to a file. A parser of the sources guesses. So the decoder itself leaves a one-byte symbol for each struct,
variant and message that it is compiled for, whose name spells the fields. `nm` then gives the whole list, about 420 lines, and costs nothing at run time.

## Found on the way

- A node that could not compile asked any peer for native code, and stored what it got. In a mixed cluster that could be the other release's. The request now names the format.
- A deploy warms the nodes before the catalog lists its module, so a node of another format could not find what to compile. The request now names the module.
- The backup command demanded the very release of the nodes, which no mixed cluster has.
