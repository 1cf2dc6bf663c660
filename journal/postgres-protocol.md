# PostgreSQL's protocol

No tool of an analyst could connect: SQL was asked only over HTTP, with a deadline of 800 ms. The protocol had to keep every rule of a call, from revocation to draining, and a second copy of those rules would drift.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How a query enters | Call `Calls` from the session, and repeat the checks of `Api`; or make each query a request to `/v1/query` | The request. Leases, stale catalogs, the audit log, metrics and draining then needed no line. It costs one header that HTTP cannot spell, and an error that is printed as JSON and read again |
| Who writes the rows | The entering node, from JSON or a typed relation; or the coordinator | The coordinator, on a worker and under the call's caps. The node passes bytes on, and only hops over sizes for a row limit. So a query runs only when its formats are known, and a cursor at its first `FETCH` |
| The port | A third for each node; or that of HTTP | That of HTTP, since a first message starts with a zero byte, which neither HTTP nor TLS does. Every layout of ports stayed as it was, and both share one count of connections. `pg_listen` gives it its own |
| The password | SCRAM; or the token as it is | As it is, under TLS. Nodes keep only a token's SHA-256, from which no SCRAM verifier can be made for the tokens that exist |
| The session's statements | PostgreSQL's parser; or a small reader | The reader. Statements must be split, and a query cut out of `DECLARE` and `COPY`, on a loop and at any size, where the parser is only safe on 8 KiB |
| Errors at `Parse` | Describe every statement; or wait until it is used | Wait. Describing would double the calls of every driver. So `Describe` of a portal runs its query |
| Types that depend on values | Send whatever comes; or keep those that the client was told | Keep them. `$1::int * 4000000000000000000` is a `bigint` for 1 and a `numeric` for 7, and JDBC reads binary values without asking again. A value that does not fit gets the error after which JDBC prepares again |
| `REPEATABLE READ` | Accept and ignore; or refuse | Refuse, as each statement has its own snapshot |
| A tool that sends no `LIMIT`, and reads only the first rows | Stream the answer; ask for more as it reads; or ask again with a limit once the whole meets a cap | Ask again, for 10,000 rows, and give the error after them. Streaming would hold snapshots on hosts, and asking for more would mix two. The price is the first try, 2 s on 10 million rows |
| Idle sessions | End them like idle HTTP; or keep them | Keep them until their seat or memory is needed. Tools do not expect to connect again after five minutes |

A query without a deadline now has a minute, which also puts it into the admission's lane for patient calls. With that, an abandoned query could hold hosts for a minute, so a cancel or a hang-up now reaches the coordinator, which withdraws its subrequests.

## Figures

`bench/protocol`: a million rows on three nodes of two cores, beside PostgreSQL 15 with indexes, on an otherwise idle AMD EPYC. A figure is the range of three runs' medians, in milliseconds, with old and new taking turns. Every answer was compared with PostgreSQL's.

| | At first, text | Now, text | Now, binary | HTTP | PostgreSQL, text |
|---|---|---|---|---|---|
| `select 1` | 1.18-1.25 | 0.49-0.63 | 0.48-0.66 | 1.3-1.5 | 0.07-0.09 |
| One card's 20 rows | 1.8-2.2 | 1.6-2.1 | 2.6 | 2.4-2.7 | 0.27-0.31 |
| A day's total, of 86,000 rows | 2.3-2.6 | 1.6-1.7 | 1.5-1.7 | 2.7-3.1 | 15-16 |
| 1,000 rows | 2.8-3.8 | 2.7-3.0 | 2.3-2.4 | 3.6-3.8 | 1.1-1.4 |
| 100,000 rows | 180-189 | 149-170 | 115-129 | 165-176 | 77-93 |

The two changes were timed together, but each touches rows that the other cannot.

- **The worst ratio was that of `select 1`, and half of it was publication.** A session never learns a call's id, so its entry in the result group's log served only to check the coordinator's catalog. The fence that a refusal takes does that too, without a disk. It saves 0.7 ms, but next to nothing for one card. My guess is that the fence then waits behind that of the host; I did not check.
- **Large answers were reduced twice,** for 20 ms beside other calls and then whole among expensive work. A partial of over 2 MiB now skips the first try. That saves 20 to 25 ms in text and over HTTP, and nothing that shows in binary.

I had expected the writing of values to dominate large answers. It is 12% of the nodes' CPU for 100,000 rows, with the repeat. Rows travel as groups, so hashing and sorting them on hosts and coordinator takes more, and a quarter goes to the loops, which carry the partials, and copy the answer from its coordinator to the entering node.

## Checks

- Most tests of the protocol have no expected text. They send the same bytes to a node and to PostgreSQL, and compare the messages. That found that PostgreSQL undoes `SET` as soon as a transaction fails. psycopg showed that the start of a binary `COPY` must share the first row's message, and libpq that a cancel over TLS must be closed cleanly.
- For 90 s, one of four other nodes was killed or paused 19 times, while two sessions counted rows that a writer was adding, and 5,400 others hung up or cancelled at random bytes. All 6,241 counts lay between the writes acknowledged and those sent, none failed, and the slowest took 0.5 s. No connection or byte of a quota was left afterwards. The machine was busy.
- The fuzzer ran 140,000 inputs without a finding. Reading the code found more: one message could hold a loop for a large part of a second, with thousands of `SET`, half a million elements of an array, or numerics of 800 digits. Each is bounded now.
- Superset 4.1.2 from conda-forge, on loopback, connected, listed and reflected a million payments, and drew the top five merchants by day in a headless browser. At first every filter on time failed, as it writes constants with `TO_TIMESTAMP` and a pattern. It needed `flask-limiter<3.13`, `marshmallow<4`, and one more argument in `wtforms-json`, to start at all.
- asyncpg 0.27 runs in the tests, and 0.31 was tried by hand. It looks the types of arrays up with `WITH RECURSIVE`.
- Grafana and Metabase were not run. Their statements were written after their sources, and are compared with PostgreSQL's rows.

## Left open

- Encoding a reply doubles its buffer after the body, so a text answer of 10 MB takes a block of over 20 MiB, which the allocator does not keep. That may be why text is 30 to 40 ms slower than binary.
- An answer is whole before it leaves, so the rows of a query must fit `call_bytes`: about 280,000 of six columns.
- A cancel that reaches another node does nothing.
- An idle session is not told that its node stops.
