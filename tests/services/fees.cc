// Reads the columns `a` and `b` of the table `fees` in each way that a host gives a function its rows.
#include <tallyhost/service.h>

using namespace tallyhost;

using Fee = std::int32_t;

constexpr PartitionColumn<"fees.k", std::int64_t> k;
constexpr Column<"fees.at", Time> at;
constexpr Column<"fees.kind", std::string> kind;
constexpr Column<"fees.a", Fee> a;
constexpr Column<"fees.b", Fee> b;

struct Window {
  struct Args {
    std::optional<Instant> from, to;
    Keys<std::int64_t> keys;
    TH_FIELDS(from, to, keys)
  };
  static Plan handle(const Request& /*request*/, const Args& args) {
    return scan(at.between(args.from, args.to)).keys(args.keys);
  }
};

struct Sums : Window {
  struct Both {
    Sum<> a, b;
    TH_FIELDS(a, b)
  };
  struct Partial {
    Tally<std::string, Both> by_kind;
    TH_FIELDS(by_kind)
  };
  static void row(Row<kind, a, b> row, Partial& out) {
    auto [name, first, second] = row;
    out.by_kind[name].a += first;
    out.by_kind[name].b += second;
  }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.by_kind); }
};
TH_ROUTE("POST /sums", Sums);

struct Best : Window {
  struct Partial {
    Top<std::int64_t, Sum<>> keys;
    TH_FIELDS(keys)
  };
  static void rank(const Args& /*args*/, Partial& out) { out.keys.keep(3); }
  static void row(Row<k, a> row, Partial& out) {
    auto [key, first] = row;
    out.keys[key] += first;
  }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(table(all.keys, "k", "a")); }
};
TH_ROUTE("POST /best", Best);

struct Grouped : Window {
  struct Partial {
    Sum<> b;
    TH_FIELDS(b)
  };
  static void key(Group<k, b> rows, Partial& out) {
    for (auto [second] : rows) out.b += second;
  }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json({{"b", all.b}}); }
};
TH_ROUTE("POST /grouped", Grouped);
