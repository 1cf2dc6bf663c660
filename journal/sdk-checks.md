# What the SDK checks, and what that costs

The SDK's templates admitted more than they could carry, and its tests used each type only as it was meant. Three rules replace the single cases.

- **One conversion.** Every value enters through `exactly<T>`. Where the types prove that it fits, no code is made. Otherwise one comparison decides, and the call ends with `overflow`.
  Refusing at compile time would have broken right services, such as one that takes the `Max<>` of a `size()`.
- **Checks at run time, and few new warnings.** `-Wshorten-64-to-32` misses `long total += amount`, and fires on every `vector[int64]`. The compiler's sanitizers look at the value instead.
  The SDK supplies their handlers, and exempts its own loops by a pragma, so the flags need no path. Truncation between unsigned types is left alone, since hashes rely on it.
- **Values never move.** They lie in blocks of up to 16. A `std::deque` does the same, but takes 4 KiB for each `Map`, and services keep one for each account.

`risk_bench` shows the cost, as the guest's microseconds for 100 partitions of 2,500 rows. Each figure is the least of three runs on a machine that was busy, where single runs
differed by a factor of two and more, so differences of a few percent mean nothing.

| Route | b4b186c | With the checks, and the vectorisers off |
|---|---|---|
| `/summary` | 330 | 328 |
| `/top-accounts` | 818 | 823 |
| `/top-merchants` | 1,050 | 1,057 |
| `/top-merchants`, sparse ids | 2,734 | 2,602 |
| The handler, with 1,000 accounts | 29 | 44 |

Release 0.4.0 added the second runs of `detail/fine_times.h` and `detail/stand_ins.h`. A first version made the code of one drawn service 11% larger, and its native compile took 16 s for 12.6. With their
shared parts out of the templates, the code is 1.5% larger. The routes above were not measured again. Release 0.7.0 [deleted those runs](arguments.md).

In 0.3.0 the handler also came to copy its keys for the reducer. The module grew from 529 to 637 kB. These routes pass whole slices; a service's own loops over rows were not measured.
