# A standby from the archive

## The problem

A lost site needed a restore of everything into a new cluster, which could not catch up afterwards. The archive already had a consistent cut each second.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Who follows | A command that runs for ever; the standby's catalog leader | The leader. A command is one more process to keep alive, and the cluster has elections already |
| How rows arrive | Remote learners of the primary's groups; steps in the standby's own logs | Steps. Learners would tie 1,200 groups to a second site, and give no cut. Steps reuse the restore, and the sites share only the archive |
| A group's position | A new field in manifests and result groups; the count of steps, with leaps | The count. One number that only grows makes a fill, the following, the promotion and the seal of the old primary the same rule, and changes no stored format |
| The cursor | In the catalog for each cut; every 15 s | Every 15 s, and with each change of the primary's catalog. Every node stores each version. A new leader repeats steps that change nothing |
| Whether a call sees one cut | Keep two versions of each partition; let it meet two cuts | The latter. The primary reads partitions at different moments too, and the call reports the earlier time |
| A planned switch | A command for the primary, and then one for the standby; one command, through marks in the archive | One. The operator need not know whether the primary lives, and the same mark stops one that comes back |
| Stopping the old primary | A flag in its catalog and a wait; a seal in every log | Both. A node that has not heard of the flag could acknowledge a write for as long as its lease lasts |
| After a purge | Always fill again; go on if the logs are unbroken | Go on, and purge the own files. A fill closes the standby, and at full size takes hours |
| The promoted cluster's archive | The same place; a new one | A new one. Its logs have other indexes, so it needs a new base either way |

## Tried by a second reader

A model followed the manual with clusters of one node: a planned promotion, a standby of the new archive, and its promotion after a `kill -9`. Throughout, a PostgreSQL table and a log without keys were written and followed.
It ran that twice, once with the old followers left running. After each promotion both followers went on without a copy, and both tables equalled their sources. `psql` read the standby, and `follow` and `--end` were refused there.

## Wrong guesses

- *The keeper can promote once its follower is at rest.* With the archive gone, each new follower failed between two of the keeper's looks, so none was ever at rest. Asking the groups for their counts no longer counts as a change.

## What is left

- Neither the lag nor the promotion was timed at the peak, or between two sites.
- `handed_over` is retryable, so a session of PostgreSQL's protocol repeats its query at the old primary until the deadline, and only then tells its client.
- One node carries a fill, with six groups at a time.
- The standby is closed while it is filled again. Filling a second generation beside the first would take twice the disk.
- The menu of filters is in no log, as its values may be personal. So a standby has sums only for what it is asked.
- A result group is not emptied for a fill. After a rescue of the primary, the standby may keep a result that the primary has lost.
- A cut waits for the compiler when the primary has deployed a service.
