# A `long` of 32 bits

A service is written where `long` and `size_t` have 64 bits, and runs where they have 32. Signed overflow and implicit conversions already ended the call. But a cast, `sscanf` and
arithmetic on `size_t` [cut numbers in silence](bugs/library-cuts-numbers-to-a-long.md). 305858cc is the last commit that lets them.

## Casts and `scanf`

| Option | Outcome |
|---|---|
| Guests of 64 bits | The cure, but Debian has no C++ library for wasm64, and every access would need a bounds check |
| A check of casts at run time | Clang has none. It would let `static_cast<size_t>(k)` through where `k` is small, which is the usual case |
| A plugin for clang | No second parse, but 650 MB of headers and libraries to build it |
| `clang-query` beside each compilation | Chosen. It adds 160 KB to the bundle, since it shares clang's libraries |

For the risk service it takes 3.8 s of CPU beside the compiler's 7. The two run at once. Four alternating builds of a changed source, on four cores of a busy machine:

| | Wall, s | CPU, s |
|---|---|---|
| 0.8.0 | 8.1, 7.2, 7.4, 10.4 | 7.7, 6.9, 7.0, 10.0 |
| With the check | 8.0, 8.1, 10.4, 11.2 | 11.4, 10.9, 13.8, 15.8 |

No example had such a cast. Seven of the tests' services did, each to index or size by an argument. They now use `exact_cast`, which was added for them.

## Arithmetic

Clang 19 checks unsigned overflow for all types or none, and every hash would trip it. But its handler may return, and is told the type's name, which tells `unsigned long` from `unsigned int`.
The handlers are inlined, so that for other types the whole check folds away: a hash in `uint32_t` and `uint64_t` compiles without a branch or a call.

The first try did not fold. It passed the address of the check's data to the function that fails, so the compiler could not take those data for constant, and the risk service had 248 more calls of `strlen`.
With the file and line passed by value it has 4 more, and has grown from 519 to 536 KB. Its seven `row` functions have as many instructions as before. `risk_bench` gave `/summary` 3.1 to 5.2 ns a row before and 3.5 to 5.2 after,
in six alternating runs on a machine too busy to tell them apart.

Right programs wrap a `size_t` too, and the handler sees only 32 bits of each operand:

| Wraps | Rule | Why |
|---|---|---|
| `i-- > 0`, `size() - 1` | A difference is not checked | It wraps on every machine. Where it becomes an `int64_t`, 64 bits give -1 and 32 give 4,294,967,295, so `build` refuses that |
| `s.rfind('/') + 1` | The greatest value plus 1 passes | A total that stands at exactly 4,294,967,295 and gains exactly 1 looks the same |
| `v[i + step]` | A second operand within 65,536 of 2^32 passes | It is a negative number. A true one of that size looks the same |
| `(i - 1 + n) % n`, `at + dy * width` | An operand passes that went below zero on the same line | At first these ended the call. No rule on the operands alone can pass them, as a total that outgrows 32 bits has the same ones |
| `h * 31 + x` in a hash of the service's own | The call ends, and says to use `uint32_t` | Nothing tells it from a total. The library's own hashes are exempt |

The latest size that went below zero, by a difference or by conversion from a negative number, is kept with its line in a global of the module. `row` can write no memory, but globals are put back after each turn.
The risk service grew by 30 KB for that, and its seven `row` functions kept their numbers of instructions. A negative that is stored, and added to on another line, still ends the call.

## Shifts and `npos`

| Case | Option | Outcome |
|---|---|---|
| A left shift | `-fsanitize=unsigned-shift-base` | Not tried. By reading, it sees neither a signed `long` in C++20 nor a constant such as `64UL << 30`, and the library's `bitset` pushes bits out on purpose |
| | **`build` refuses it** | Chosen. A shifted 1 passes, as the check of the exponent covers it. So does the `operator()` of a hash, since `h1 ^ (h2 << 1)` is in every textbook |
| `npos` or a difference that widens | A check at run time | The exact rule, but clang calls no handler where an unsigned number widens, and in the module a `size_t` looks like a `uint32_t` |
| | Refuse every widening of a `size_t` that is not a `size()` | Refuses `total += i * amount` in a plain loop |
| | Follow the value through variables | Refuses `at` after `if (at != npos)`, and `total / n` after `n = size() - 1`, which are right |
| | **`build` refuses it within one expression** | Chosen |

What stays is arithmetic that C++ defines for a `size_t` of 32 bits: the two look-alikes above, sums and products of constants, and a wrapped value that is kept in a variable and widened later.
Only guests of 64 bits would end that, so the manual states it as a limit.

## Wrong guesses

The first query compared types by name, and missed `const int64_t n = v.size() - 3`, where the conversion's own type is `const`. A script with a mistake makes `clang-query` print nothing, so `build` takes only
"0 matches" for a pass.

Equal counts of instructions in `row` were taken to show that the global costs nothing. But the straight loop tests after each row that no global has changed, and did so for one of eight bytes by `memcmp`.
That call took the vectors from every `row` function of every module, until the test became a plain comparison.
