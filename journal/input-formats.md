# Reading rows

Exports come with titles, semicolons, local dates and rounded ids. The aim was one parser, for HTTP and `load`, that
stores the exact value or refuses with the line, the column and the option that settles it. Figures are from a shared
32-core machine at a load of 37 to 47, so they understate.

## libcsv and Abseil's ParseTime, or our own

The first reader (1527fe1) used both. They were replaced in 94835d6.

| | libcsv | `csv_records.cc` |
|---|---|---|
| Splitting a 286 MB file, thread CPU time, three runs | 504 to 528 MB/s | 937 to 1,096 MB/s |
| `1,5" disk` | refused when strict | read |
| a quote that never closes | accepted unless strict | refused |
| says whether a field was quoted, and where a record ends | no | yes |

No mode of libcsv gets both quote cases right. `load` needs the ends of records to cut a file, and telling `NULL` from
`"NULL"` needs the quotes. The replacement is about 80 lines.

`ParseTime` with RFC 3339 turned `23:59:60` into the next midnight, let a seventh decimal drop, and took
`infinite-future`. It also takes one layout at a time. The fields are now read by hand; the calendar is `<chrono>`'s and
the zones are Abseil's. JSON stays with simdjson, one object at a time and from raw tokens, so numbers never pass
through a double and every error has a line.

## Where `load` parses

Parsing in the client would cap a load at one machine, and need a second, binary write path to be checked on the server.
So `load` only cuts at the ends of rows, and the nodes parse. A unit test and the fuzzer check that cutting anywhere
changes no row and no line number. That alternative was not built.

## Guessing or refusing

| Case | Choice | Why |
|---|---|---|
| a time without an offset | refuse | UTC would shift most exports by hours, unseen |
| a number as a timestamp | refuse | its size suggests a unit, but 16 digits may also be `yyyymmddhhmmsscc` |
| `03/04/2026` beside `24/03/2026` | refuse | the answer would depend on where a file is cut |
| `1.234` | a decimal point, unless the body gives cause for doubt | refusing always would refuse ordinary floats; other rows only ever lead to a refusal, never to another value |
| an unknown column | refuse | it is lost data, or a misspelt nullable column that would be stored as nulls |
| spaces around unquoted text | keep | common writers do not quote them, so trimming would change valid files |

## A decimal mark for the whole file

Whether `1.250` is in doubt depends on the other numbers of a body, and a node sees one piece. A TSV with `12,5` early and
`1.250` late stored 1.25, where a small one was refused. The fuzzer had seen this and been told to excuse it.

| Option | Why not, or its cost |
|---|---|
| refuse `1.250` always, or refuse mixed marks | refuses files that released versions document as read |
| nodes report the marks that they saw | the piece is stored by then |
| read the file twice | no overlap with sending, and impossible for a pipe |
| **`load` parses each piece before it sends it, four at once** | only for tables that can hold both readings; see the figures below |

Only the last was built. Pieces in doubt wait on disk until a certain decimal point is seen. A decimal comma after that
still refuses the load, with earlier pieces stored as after any bad row.

## Files without a key

The proposal used to make a key of all columns, so equal lines counted as "already there": 3 of 5 rows were kept. It also
trusted the first 8 MiB, beyond which `"007"` became 7. No sample can show that a key is unique, so it now reads every
row, at 3 M rows of 8 columns a second on one core.

| What tells equal rows apart | The same file again | A grown file | Another file |
|---|---|---|---|
| a random id | doubled | doubled | kept |
| the row's number | left alone | right | conflicts, or loses an equal row in the same place |
| the number, and a hash of the file | left alone | doubled | kept; needs two passes |
| a count among equal rows | left alone | right | loses equal rows; memory grows with the file |
| **the number, and a hash of the rows so far** | left alone | right | kept, but for rows with which both files start |

These were reasoned through, and only the last was built. The hash is over values, so line ends and formats do not change
it, and it is a polynomial, so pieces are hashed in parallel. The columns are known by name, which changes no stored or
wire format and works over HTTP.

## Quotes between tabs

`"opening` on one line and `12"` two lines on made one row of three. Treating quotes as text in every TSV would break the
exports of spreadsheets. So a quoted value is refused as ambiguous if it holds a line end and a delimiter, and its first
and last lines have equally many delimiters. Commas and semicolons keep RFC 4180: their writers must quote, and an address
of two lines would otherwise be refused.

## Variants

Small CSV, TSV, JSON and NDJSON samples were rewritten in 264 ways, as spreadsheets and people save files, and sent through
`load`, HTTP and `--propose-schema`. Apart from files whose content had been made invalid, what was refused were the
cases above, code fences, comments, trailing commas, totals and units rows, currency signs and full-width digits.

Three variants store something else than the clean file, all as documented. Two put spaces into a text, which is kept byte
for byte. The third quotes every field, so that a missing text becomes `""`, the empty one. Such a writer spells both
alike; refusing would stop feeds that rely on the documented reading, so `null=""` was added instead.

Earlier rounds found a spreadsheet's day number (46027) advised to set `epoch`, which would have stored a time in 1970,
and proposals that made strings of columns with `−5` or `(5)`.

## Parquet

conda-forge's libparquet needs 138 MB of shared libraries, with its own Abseil and OpenSSL. libduckdb 1.5 looked
lighter, but with ICU it needs about 120 MB, and the package has no headers. So `tallyhost-parquet` is a separate program
on Arrow that writes NDJSON, and the one parser checks the values.

It was the slowest format by far. A profile showed Arrow spelling zoned timestamps through iostreams.

| 4 M rows into 4 nodes, 400 partitions, 3 replicas | M rows/s | CPU of the client |
|---|---|---|
| CSV; gzip; zstd | 3.24; 2.69; 2.86 | 0.4 s; 1.4 s; 1.1 s |
| JSON array | 2.01 | 1.9 s |
| NDJSON, cut by scanning every byte | 1.93 | 1.9 s |
| NDJSON, cut at the last `}\n{` | 1.96 | 0.7 s |
| Parquet, first version | 0.53 | 8.9 s |
| Parquet, without zones and spelling four batches at once | 1.68 | 3.9 s |

The first converter made every value a string for the parser to guess at. The 32-bit float 2^31 became 2147483600, the
double 2.5e11 was refused as a spreadsheet's rounding, and `--decimal-mark` was overridden for real text. Now the converter
is told each column's target and writes exact JSON numbers, to which no guess applies. A binary body would save the
spelling, but is a second write path to check on the nodes; it was not built. INT96 columns are read twice, in
microseconds and in wrapped nanoseconds, whose difference is the digits that used to be dropped unseen.

| 3 M rows into 3 nodes, median of 3 runs in turn, machine at a load of about 100 | Seconds before; after | CPU of the client |
|---|---|---|
| CSV, with a decimal column | 1.19; 1.19 | 0.24 s; 0.32 s |
| CSV, with a `float64` column, so that `load` parses too | 1.45; 1.21 | 0.28 s; 1.48 s |
| Parquet, decimals | 2.10; 2.01 | 3.11 s; 2.67 s |
| Parquet, doubles into a decimal | 2.29; 2.27 | 3.26 s; 2.93 s |
| Parquet, doubles | 2.31; 2.07 | 3.15 s; 2.90 s |

Runs of one case differed by up to a factor of two, so the times show only that nothing fell by much.

## Keys of writes

Each partition remembers a write's key, so the same key with other rows would be refused only where the two bodies share
a partition, and stored elsewhere. A keyed write therefore first commits an empty write in a partition chosen by the key
alone. For 100 rows the median went from 3.6 ms without a key to 9.2 ms with one.
