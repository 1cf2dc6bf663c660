# Telling sources apart in a table without a key

This was the design up to release 0.6.0. [Sources](sources.md) replaced it.

A row's `_digest` is a hash of the rows of its file up to it. So the stored rows of all files form a tree, and two files that start
alike share its trunk. The aim was that two sources are two sets of rows, that a file which has grown still adds only its new rows, and
that no stored digest changes.

| Option | Why not |
|---|---|
| The file's name in the digest | a renamed file doubles, and so does every file of an old table |
| A hash of the whole file in the digest | a grown file needs a search for its old end, an interrupted load leaves none, and old tables need a second scheme |
| A record of each loaded file | a new store with no bound, which backups, expiry and deletes would have to keep in step, and which old tables lack |
| **Look in the table for a row that goes on otherwise** | built in 0.3.0. It is blind to a row that is changed, or is not stored yet |
| **A claim that lives and dies with the file's first row** | built in 0.4.0, on top of that |

The digest is a polynomial: `digest = digest before * M + hash(values)`. So a stored row shows which digest it follows. A write first
asks the leaders which of its own digests are stored. Where a stored row is followed by a new one, all partitions are scanned for
another row with that number that follows the same digest. If there is none, the file has grown or was stored in part. If there is one, it may be another
till or a correction, and only the user knows, so the refusal names both ways on. A `source` becomes the digest before the first row.

Choosing a source automatically at a fork was rejected: once the first file is deleted the fork is gone, and the second would load twice.

Earlier releases stored both sides of a fork. A deletion therefore also looks for forks at each of its rows and after its last,
and leaves the rows before the last fork to the other file.

A body with an `Idempotency-Key` needs none of this. Its digests come from the key and the request, and from no value, so that a repeat gets
the same ones under a later schema. The pieces of `load` have keys too, and are known by `skipped_lines`.

## Claims

Four bugs had one cause: the stored rows were the only record of a file. A fork was missed if its row had been [changed](bugs/fork-at-an-updated-row.md),
was [being stored](bugs/simultaneous-files-share-rows.md), was [never stored](bugs/cut-short-file-shares-its-start.md), or [had the same digest](bugs/short-texts-share-a-digest.md).

The rule is now that **a first row belongs to one file, and only a file that contains all of that one may add rows after it.** The partition of the first row
keeps a claim: the file's length, its last digest and a second hash. One log entry swaps the claim and stores that partition's rows, and the other
partitions get theirs only afterwards. A write whose swap fails has stored nothing, and is checked again. This replaced the second look for a rival.

The objections to a record of each file fall away because the claim has the key and the order of the first row. The deletion or expiry that takes the row takes the
claim, a purge rewrites both, and one checkpoint holds both. A claim that outlived its row would keep a hash of erased values, and refuse the correction of a file that was deleted by its keys.

The first piece of `load` carries the end of the whole file. If the node needs the file's digest at another row, it asks for it, and `load` reads the file
again. A claim for each piece was rejected: pieces go in parallel, so a refused file would leave rows behind, which its `source` would then double.

Rows that earlier releases stored may have forks, so a claim starts at its *base*, the last row that was stored without one. A file that leaves before the base is judged by the scan alone.

| What remains | Why |
|---|---|
| A fork at a deleted row is missed in a file without a claim | Nothing stored tells it from a grown file |
| The scans stay, and with them the slow deletions and small writes of 0.3.0 | An older `load` sends pieces that claim nothing, so a claim does not prove that there is no fork |
| The start of a claimed file is refused while some of its rows are missing | Only stored rows can show that it is that file's start |

## Four rules in place of more cases

Each case that was added to the claims and to the probes for old readings had left a neighbour open. In 0.5.0 each kind got one rule.

| Kind | Rule |
|---|---|
| A deletion races a load | A deletion holds the first row from reading the claim until every partition has answered, and no claim moves meanwhile. The hold is kept with the ids of unkeyed writes, whose clock already says when no share can be under way |
| A refused file takes the claim | All that can refuse a file is asked before the claim moves. `look=checks` runs a piece's checks and stores nothing |
| No claim vouches for a file | Every stored row with the number at which the file goes on must come after some stored row. If one does not, nobody can know whose the trunk is, and the user is asked |
| An old reading | One list has every combination of the differences. Rows are looked for by their digest or their key, with `look=rows`, which tells "not stored" from "stored in yet another way" |

Rejected:

- **A mark in the claim in place of the hold.** The deletion of the first row would erase it too early, a repeat would leave it behind, and a dead node's mark would stay for ever.
- **Giving a claim back after a refusal.** Another load of that file may be storing its new rows by then.
- **Refusing at any row without a known predecessor.** All rows of keyed bodies are such rows. Their digests are XXH3 of the row's number, which can be undone, so two rows of one body are now known as such.
- **Counting rows without predecessors at two numbers.** A keyed body that ends just before the place would hide a changed row.

So a fork is now missed only at a deleted row.
