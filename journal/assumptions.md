# What we assume of libraries, the system and formats

We read the code against what it relies on, and reread the defaults. Each fault below has a test.

## RocksDB's scan can pass over damage

We assumed that an iterator which ends with an OK status has seen every key. RocksDB's pull requests 11782 and 11785 fix two
ways in which it has not, and Debian 12 has the earlier 7.8.3. With three files in one level and a byte changed in the first block of the second, a
scan gave 1,000 of 3,000 keys and success. Compaction reported the damage in all 24 layouts that we tried.
A snapshot or backup of a result group is such a scan, so its receiver could have answered a key a second time.

| Scan of 1 M results of 400 bytes, a tenth erased | CPU | Layouts with silent damage |
|---|---|---|
| One iterator | 0.31 s | 7 of 24 |
| One that ignores erased ranges, and a look-up of each key | 2.98 s | not run |
| **The same, with a look-up only where an ordinary iterator lacks the key** | 0.72 s | 0 of the test's 18 |

The fault is in the code that heeds erased ranges. Scans serve only dumps, the sweep of tombstones and the clearing of a group, so no call pays.

## Boot memory vouched for a folder, not for a node

Copy a stopped node's folder to a larger disk, run it there, and go back to the first folder within one boot: its proof was still
there, and the old disk passed for whole. Each folder of boot memory now bears a mark of the secret and the node's id, and a start removes
any other with its mark.

Between two machines only the peers can know of the move: see [old-disks.md](old-disks.md#a-copy-on-another-machine).

## Other mismatches

| We assumed | In fact | Now |
|---|---|---|
| OpenSSL renews TLS 1.3 keys | only when asked, and RFC 8446 (5.5) bounds AES-GCM at 2^24.5 full records | a new key every 64 GiB |
| Beast passes over an empty line before a request (RFC 9112, 2.2) | it refuses the request | the connection does |
| `PEM_read_bio_X509` reads `ca.pem` | only its first certificate, so renewing during a change of authority dropped the other | the file is kept, and searched for the key's certificate |
| `exit` reports output that could not be written | `token create > full-disk` succeeded | the last flush is checked |
| A status below 400 is a success | Python's `http.client` hands back a proxy's redirect | below 300 |
| A `+` survives a query | `timezone=+05:30`, as the docs spell it, arrived with a space | taken |
| An empty `null=` matches nothing | it turned JSON's `""` into no value | text stays text |

## Defaults that could do harm

| Default | Harm | Now |
|---|---|---|
| `drain` ended once no named node was `draining` | a node that had missed the drain says `active`, and the operator was told to stop nodes that held replicas | it waits for `removed` |
| An empty flag meant no flag | `--dir "$UNSET"` acted on the cluster in `TALLYHOST_URL`, an empty token file on the admin's token, and `--key ""` made a retry a new call | refused |
| `certs` wrote the authority's secret into the folder | a new authority replaced the cluster's secret; a missing `ca.pem` cost `ca.key` | neither is ever replaced |
| The audit log held the request's path | a token given in place of its id was logged, and stayed valid | hidden, and `token revoke` takes it |
| `http://` with `--ca` | the token went out before the node's `tls_required` | refused off loopback |
| Lists came from the node's copy of the catalog | `service rollback` and revocations chose from an old list | a fresh one if the leader answers. Requiring that would stop `load` while the catalog is down |

## What held

| Subject | Checked, by reading |
|---|---|
| Files | a file is synced before its rename and its folder after; new folders sync their parents; a failed sync is never retried; short reads and writes loop |
| Beast | both lengths, two lengths, other codings and trailers (all tested); limits on chunk headers; a guest's status is 200 to 599 |
| OpenSSL | the error queue is cleared before a read; clients check the name or address; peers need a certificate and the secret, bound to the session |
| RocksDB | without its own log only a flush is durable, and a store older than its checkpoint is noticed |
| wasm2c | wabt's default features are those of the guest ABI; 8 GiB and a guard cover any address and offset; frames are kept and probed; no fused arithmetic |
| zlib, zstd, Parquet | several frames, a stream that ends early, page checksums, the converter's exit status |

## Files as people save them

We made 270 variants of one table as CSV, TSV, JSON and NDJSON, and others of a schema, a configuration and a call's body. None crashed. Each refusal of rows, a schema or a
configuration named its cause. One loaded differently without a word: a writer that quotes every field turns no value into `""`, which is empty text. We kept that, as
PostgreSQL writes exactly this for an empty text, and stored rows would conflict with a second load.
