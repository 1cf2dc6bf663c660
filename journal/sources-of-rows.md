# Telling sources apart in a table without a key

A row's `_digest` is a hash of the rows of its file up to it. So the stored rows of all files form a tree, and two files that start
alike share its trunk. The aim was that two sources are two sets of rows, that a file which has grown still adds only its new rows, and
that no stored digest changes.

| Option | Why not |
|---|---|
| The file's name in the digest | a renamed file doubles, and so does every file of an old table |
| A hash of the whole file in the digest | a grown file needs a search for its old end, an interrupted load leaves none, and old tables need a second scheme |
| A record of each loaded file | a new store with no bound, which backups, expiry and deletes would have to keep in step, and which old tables lack |
| **Look in the table for a row that goes on otherwise** | built |

The digest is a polynomial: `digest = digest before * M + hash(values)`. So a stored row shows which digest it follows. A write first
asks the leaders which of its own digests are stored. Where a stored row is followed by a new one, all partitions are scanned for
another row with that number that follows the same digest. If there is none, the file has grown or was stored in part. If there is one, it may be another
till or a correction, and only the user knows, so the refusal names both ways on. A `source` becomes the digest before the first row.

Choosing a source automatically at a fork was rejected: once the first file is deleted the fork is gone, and the second would load twice.

Earlier releases stored both sides of a fork. A deletion therefore also looks for forks at each of its rows and after its last,
and leaves the rows before the last fork to the other file.

A body with an `Idempotency-Key` needs none of this. Its digests come from the key and the request, and from no value, so that a repeat gets
the same ones under a later schema. The pieces of `load` have keys too, and are known by `skipped_lines`.

It cannot see a fork [whose row has been changed](bugs/fork-at-an-updated-row.md).
[Simultaneous loads](bugs/simultaneous-files-share-rows.md) need a second look.
