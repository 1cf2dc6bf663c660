// Selects by keys, in stages that do not read the column that the keys are of.

#include <tallyhost/service.h>

using namespace tallyhost;

constexpr PartitionColumn<"pay.account", std::int64_t> account;
constexpr Column<"pay.amount", std::int64_t> amount;
constexpr PartitionColumn<"owners.id", std::int64_t> owner;

struct Selecting {
  struct Args {
    Keys<std::int64_t> keys;
    std::optional<std::string> how;
    TH_FIELDS(keys, how)
  };
  struct Partial {
    Sum<> sum;
    TH_FIELDS(sum)
  };

  static Plan handle(const Request& /*request*/, const Args& args) {
    if (args.how == "decimals") return scan().keys(std::vector{Decimal<2>{1}});
    return args.how == "named" ? scan().keys(args.keys, account, owner) : scan().keys(args.keys);
  }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.sum); }
};

struct Total : Selecting {
  static void partition(Rows<amount> rows, Partial& out) {
    for (auto [amounts] : rows.chunks()) out.sum.add(amounts);
  }
};
TH_ROUTE("POST /total", Total);

struct Both : Selecting {
  using Inputs = std::tuple<Row<account, amount>, Row<owner>>;
  static void row(Row<account, amount> row, Partial& out) { out.sum += std::get<1>(row); }
  static void row(Row<owner> row, Partial& out) { out.sum += std::get<0>(row); }
};
TH_ROUTE("POST /both", Both);

// Many short-lived tallies, which must give their memory back.
struct Scratch : Total {
  static constexpr Budget budget{.cpu_ms = 10'000, .memory_bytes = 16 << 20};
  static void partition(Rows<amount> rows, Partial& out) {
    for (auto [amounts] : rows.chunks()) {
      for (int round = 0; round < 500; ++round) {
        Tally<std::int64_t, Count> seen;
        seen.add(amounts, amounts);
        if (round == 0 && !seen.empty()) out.sum.add(amounts);
      }
    }
  }
};
TH_ROUTE("POST /scratch", Scratch);

struct Roomy : Total {
  static constexpr Budget budget{.cpu_ms = 10'000, .memory_bytes = 512 << 20};
  static void partition(Rows<amount> rows, Partial& out) {
    char* volatile room = new char[300 << 20];
    Total::partition(rows, out);
    delete[] room;
  }
};
struct RunsRoomy {
  using Args = NoArgs;
  static Plan handle(const Request& /*request*/, const Args& /*args*/) {
    return scan().keys(std::vector{1}).run<Roomy>({});
  }
};
TH_ROUTE("POST /roomy", RunsRoomy);
