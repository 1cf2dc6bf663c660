// Plain questions about one table, for the tests of answers that were once wrong.

#include <tallyhost/service.h>

#include <set>

using namespace tallyhost;

namespace readings {
constexpr PartitionColumn<"readings.device", std::int64_t> device;
constexpr Column<"readings.ts", Time> ts;
constexpr Column<"readings.price", Decimal<2>> price;
constexpr Column<"readings.site", std::string> site;
constexpr Column<"readings.level", std::optional<std::int64_t>> level;
}  // namespace readings

// It reads none of the columns that it selects by.
struct Counting {
  struct Args {
    std::optional<Time> from, to;
    std::optional<Decimal<2>> min_price;
    Keys<std::int64_t> devices;
    TH_FIELDS(from, to, min_price, devices)
  };
  struct Partial {
    Sum<> count;
    TH_FIELDS(count)
  };

  static NoArgs partition_args(const Args& /*args*/) { return {}; }
  static Plan handle(const Request& /*request*/, const Args& args) {
    return scan(readings::ts.between(args.from, args.to), readings::price >= args.min_price).keys(args.devices);
  }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.count); }
};

struct RowCount : Counting {
  static void row(Row<readings::site> /*row*/, Partial& out) { out.count += 1; }
};
TH_ROUTE("POST /count", RowCount);

// If its rows were cut, a device with rows in two parts would count twice.
struct DistinctDevices : Counting {
  static constexpr bool additive = true;  // These marks are wrong, and are not read.
  static void partition(NoArgs /*args*/, Rows<readings::device> rows, Partial& out) {
    std::set<std::int64_t> seen;
    for (auto [device] : rows) seen.insert(device);
    out.count += static_cast<std::int64_t>(seen.size());
  }
};
TH_ROUTE("POST /distinct", DistinctDevices);

// It reads its Partial back, and so needs a new one for each partition.
struct ReadsBack : Counting {
  static constexpr bool combine = true;
  static void partition(NoArgs /*args*/, Rows<readings::device> rows, Partial& out) {
    auto count = static_cast<std::int64_t>(out.count.value());
    for (auto [devices] : rows.chunks()) count += static_cast<std::int64_t>(devices.size());
    out.count += count;
  }
};
TH_ROUTE("POST /reads-back", ReadsBack);

// It adds up only for some arguments.
struct RowsOrDevices {
  struct Args {
    bool devices = false;
    TH_FIELDS(devices)
  };
  using Partial = Counting::Partial;

  static constexpr bool additive = true;
  static Plan handle(const Request& /*request*/, const Args& /*args*/) { return scan(); }
  static void partition(const Args& args, Rows<readings::device> rows, Partial& out) {
    if (args.devices) return DistinctDevices::partition({}, rows, out);
    for (auto [devices] : rows.chunks()) out.count += static_cast<std::int64_t>(devices.size());
  }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.count); }
};
TH_ROUTE("POST /rows-or-devices", RowsOrDevices);

// Takes pages for itself before the heap is first used, as the dense sums of an earlier SDK do.
struct OwnPages {
  struct Args {
    std::int64_t bytes;
    TH_FIELDS(bytes)
  };
  static Response handle(const Request& /*request*/, const Args& args) {
    constexpr std::size_t kPageBytes = 65536;
    const auto size = exact_cast<std::size_t>(args.bytes);
    const auto* own = reinterpret_cast<const volatile char*>(__builtin_wasm_memory_grow(0, 4) * kPageBytes);
    const std::string heap(size, 'x');
    log_line(std::string_view(heap).substr(size - 1));
    std::int64_t overwritten = 0;
    for (std::size_t at = 0; at < 4 * kPageBytes; ++at) overwritten += own[at] != 0 ? 1 : 0;
    return json(overwritten);
  }
};
TH_ROUTE("POST /own-pages", OwnPages);

template <class Ranking, auto Key>
struct Levels {
  struct Args {
    Int<1, 1000> k;
    TH_FIELDS(k)
  };
  struct Partial {
    Ranking top;
    TH_FIELDS(top)
  };

  static Plan handle(const Request& /*request*/, const Args& /*args*/) { return scan(); }
  static void rank(const Args& args, Partial& out) { out.top.keep(args.k); }
  static void row(Row<Key, readings::level> row, Partial& out) {
    auto [key, level] = row;
    out.top[key].add(level);
  }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(table(all.top, "key", "level")); }
};
using SitesByMin = Levels<Top<std::string, Min<>>, readings::site>;
using SitesByMax = Levels<Top<std::string, Max<>>, readings::site>;
using DevicesByMin = Levels<LocalTop<readings::device, Min<>>, readings::device>;
using DevicesByMax = Levels<LocalTop<readings::device, Max<>>, readings::device>;
// Only the reducer can rank this one.
using DevicesByFloatSum = Levels<LocalTop<readings::device, Sum<double>>, readings::device>;
TH_ROUTE("POST /device/float-sum", DevicesByFloatSum);
TH_ROUTE("POST /site/min", SitesByMin);
TH_ROUTE("POST /site/max", SitesByMax);
TH_ROUTE("POST /device/min", DevicesByMin);
TH_ROUTE("POST /device/max", DevicesByMax);
