# What a `row` function can reach

## The problem

Stored partials are named by the function that made them. While that name was the hash of the native code, a deploy that changed one message ended them all: it was live after 91 s,
and calls missed their deadlines for minutes. A name must survive such a deploy, and must never survive one that changes what a row adds, since that would be a wrong answer.

## The options

| Option | Verdict |
|---|---|
| Hash the functions in the call graph, and all initialised memory | Sound and useless: the handler's message is in that memory |
| The same with the data segments that those functions name | The linker joins all constants into one segment. A longer message also moves every later address, so the code itself changes. In the risk service a turn can reach 59 functions, half of them `malloc` and the formatting of failures |
| Keep the linker's relocations, and hash by symbol | Not built. It trusts the module to stay inside its objects, which C++ with a wild index does not |
| Record what the function reads as it runs | Sound for the rows that it has seen, but every partial would carry its own list, and every load would pay |
| **Run the function at deploy time with its cells unknown** | What is constant folds away, and what is left is a tree of decisions without any address |

The last works because of how little is left. Slots are constants on each path, so the SDK's code for a 65th entry is dead. A call that never returns is a leaf that says only "fails": a failed run
leaves no partial, so its message cannot matter.

The trace lists each constant address that it reads. The host runs `th_prepare`, and hashes the bytes there. So the digest also covers exactly the arguments that the function reads.

## What it gives up on

Anything that it cannot follow gets the hash of the native code and all arguments: an address or a loop that depends on a cell (a table of rates, a parsed string), a `std::vector` among the arguments, indirect calls,
logging, and more than about ten conditions in a row, since paths are never joined. Each instruction is refused unless it is listed, as in the [barrier](row-barrier.md). The risk service's summary and its two tops were traced.

Joining paths, and following pointers through the frozen memory, would widen this. The second needs the module's code in the host, and was not tried.

## Time zones

A turn cannot look a zone up, but a static constructor and `th_prepare` can. A function that was not traced had a name without the memory, so a table of offsets outlived an update of the machine's rules in its stored slices.
The name now covers every offset that the guest was told. Refusing those look-ups would have refused a `NamedZone` at namespace scope, and hashing the memory would cost each new argument some 50 µs.

## A wrong answer on the way

[The barrier's entry](row-barrier.md) said that the bits of a NaN could not change what valid code computes. They can: `std::signbit` reads them. The CPU takes a NaN from the first operand, the compiler orders operands
as it likes, and earlier rows decide which of three copies of the function runs. A model that tested from outside got 103 for a sum over 203 equal rows. Every operation on floats that a turn can reach is now followed by
`x == x ? x : NaN`. Integer code pays nothing; the cost to float code was not timed.
