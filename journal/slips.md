# A developer's slips

The checks of joins and the list of partition keys that this describes ended with 0.6.0. [The shapes](shapes.md) replace them.

Five mistakes gave a wrong answer with status 200, and the only guard against four of them was a sentence in the SDK's page. Each had to
stop compiling, be refused by name, or become right, while services that follow the docs kept their source and their speed.

## Null pointers

Address 0 was the far end of the 64 KiB stack, so a read through null gave zero. That was the first guess, and only half of the cause. In
`*rates.find(key)` Clang sees that one branch reads null, assumes that it is never taken, and reads `values[-1]`. No guard can catch
that, so the SDK now compiles with `-fno-delete-null-pointer-checks`, and such a service must be rebuilt to be safe.

| Option for the guard | Why not |
|---|---|
| Close the first page | An offset of 4 KiB passes it, and it takes from the documented stack |
| Move an old module's stack when it is translated | `malloc()` claims all memory from the data to the end, so there is no free place |
| Declare the guard in the manifest | The manifest comes after `_initialize`, which already needs it |

New modules start with 256 MiB that stay closed. That is the default memory cap, so no offset within an object passes it, and it costs
only address space. The size of the initial memory is the signal, since any module that large was refused before; no format changed.
Old modules get 16 KiB of their stack as a guard, which opens if the stack pointer is that low at the fault. It is kept small because the
native compiler may, in rare cases, store the stack pointer after the first access to a new frame. The stack was always below the data, so its
overflow always trapped, but as "out of bounds".

## Keys of a partition

A distinct type for the cells of a `PartitionColumn` would refuse every slip at compile time. It would also refuse
`std::int64_t account = cell`, a helper that takes an integer, and rows that are gathered first and looked up later, which all follow the docs.
Asking the host whether a key is its own needs a new import and an answer from each source of rows, including those that join partitions.

So the types refuse only a stage that reads no `PartitionColumn`, and the guest checks the rest against the keys that it was given. Keys are
asked about in the order of their rows, which makes a check one comparison. A `Lookup` checks only its misses, and a slice of the right column
needs no check at all.

A `Map` cannot tell a join from a scratch table by its types. It notes which input's loop filled it, and refuses use in another's unless its keys
hold a partition key. This also refuses two right programs: a join by an order id that happens never to span accounts, and a scratch sum over two
inputs. Neither can be told from the wrong one, and each has a one-line fix. Demanding a `PartitionColumn` in every input at compile time would
have refused every union of two tables, and passed a wrong join that reads the column for another purpose.

Some wrong joins still pass in a cluster: one through a standard container, and one through a `Map` whose two sides never share a partition, unless
`find` searches it. `tallyhost test` catches both, by running the stage again with all rows in one partition.

## Text and slices

The docs promised that a `Text` converts to a `std::string_view`, and a view cannot be checked, so it had to stay valid.

| Option | Cost |
|---|---|
| Keep the chunk's whole buffer | 8 bytes for every cell of every column, even with five distinct strings |
| Intern each string | A hash and a probe for each distinct string of each chunk |
| Copy the column's strings once a chunk, at the first view (chosen) | One `memcpy`, and none if they equal the last chunk's |

Only the last was built. The copies go when the partition ends. A `Text` or `Slice` itself carries its chunk's number and compares it at each use. The
SDK's own loops check a slice once, and then read plain cells.

## What the checks cost

`risk_bench` gave these times in the guest, in microseconds. Each is the best of seven runs in turn on a shared, overloaded machine, where
differences under 5% are noise. "Row loops" is the same service rewritten to take one row at a time, with a view of each string in `/summary`.

| Route, partitions × rows | dd4aff7 | Its `.wasm`, new host | Rebuilt | Row loops, dd4aff7 | Row loops, rebuilt |
|---|---|---|---|---|---|
| `/summary`, 25 × 500 | 16.6 | 16.9 | 17.2 | 116 | 124 |
| `/summary`, 100 × 2,500 in 100 instances | 539 | 535 | 554 | 2,607 | 2,744 |
| `/top-accounts`, 25 × 500 | 57.0 | 58.2 | 57.8 | 232 | 256 |
| `/top-accounts`, 100 × 2,500 | 843 | 847 | 839 | 5,060 | 5,470 |
| `/top-merchants`, 100 × 2,500 | 1,034 | 1,050 | 1,005 | 2,941 | 3,132 |
| `/top-merchants`, 1 × 50 | 2.3 | 3.1 | 3.3 | 2.7 | 3.7 |

Code that passes slices pays nothing measurable. A loop over rows pays 3% to 10%, at most 2 ns a row. The last line is the cost of starting
`malloc()` before the image is taken, and was 2.4 without that. Joins and `Groups` were not measured.
