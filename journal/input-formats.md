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

## Variants

Small CSV, TSV, JSON and NDJSON samples were rewritten in 224 ways, as spreadsheets and people save files, and loaded
through `load`; the 148 that are not TSV also went through HTTP. None was misread. Apart from files whose content had
been made invalid, what was refused were the cases above, code fences, comments, trailing commas, totals and units rows,
currency signs and full-width digits. Two messages were wrong: a spreadsheet's day number (46027) was advised to set
`epoch`, which would have stored a time in 1970, and a trailing comma was not named.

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

## Keys of writes

Each partition remembers a write's key, so the same key with other rows would be refused only where the two bodies share
a partition, and stored elsewhere. A keyed write therefore first commits an empty write in a partition chosen by the key
alone. For 100 rows the median went from 3.6 ms without a key to 9.2 ms with one.
