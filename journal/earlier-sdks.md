# Services of earlier SDKs

A module keeps the faults of the SDK that built it, and [no node can see them](bugs/earlier-sdks-keep-wrong-answers.md). So the only way to end them is to refuse its calls.
But an upgrade node by node must stop no service. 305858cc is the last commit with `--accept-earlier-sdk`.

The SDK of 0.8.0 is such an SDK, since 0.9.0 ends [cuts to a `long`](narrow-longs.md) and [decoded paths](path-values.md).

| Option | Outcome |
|---|---|
| Spare the modules of 0.8.0 | No rebuild, but two known wrong answers stay for as long as nobody deploys |
| Refuse on every new node | The first restarted node fails a third of the calls of each service |
| Refuse on new nodes only what 0.8.0's `status` already named | About 120 lines for the oldest modules could go. An operator who missed a warning has an outage at the first restart |
| Refuse from level 3, and let `upgrade finish` wait for the rebuilds | Chosen |

The guest ABI is unchanged, and 0.8.0 takes a later revision for its own. So a rebuilt service can be deployed before the first node is upgraded, or at any time until the finish, and
it still runs if the old program is put back. A table in `deploy/guest_level.cc` gives each level its oldest revision, and a new revision does not compile without a new level.

- **The check stands in front of the handler,** after the look-up of the call's key. A retry across the finish or a restore thus gets its first answer, as promised.
- **The finish is checked by the node that takes it, and not in the catalog,** which has never recorded a module's revision. A deploy looks again just before it goes live. One that
  still slips between the two is refused call by call and named by `status`, so the race can cost an outage of that service but no wrong answer.
- **A node that cannot load a live service refuses the finish,** as it cannot tell.
- **A restore brings such a service back.** Leaving it out would lose its history, and refusing the restore would hold the rows hostage.

The code that runs old modules stays, since level 2 needs it: the shared guard, the early start of `malloc`, and the check of the first ABI's tops. It can go with level 2.
Only the two warnings about their stages went, as the warning about the SDK covers those services.
