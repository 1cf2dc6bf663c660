// Selects by keys, in stages that do not read the column that the keys are of.

#include <tallyhost/service.h>

using namespace tallyhost;

constexpr PartitionColumn<"pay.account", std::int64_t> account;
constexpr Column<"pay.amount", std::int64_t> amount;
constexpr PartitionColumn<"owners.id", std::int64_t> owner;

struct Total {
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
  static void partition(Rows<amount> rows, Partial& out) {
    for (auto [amounts] : rows.chunks()) out.sum.add(amounts);
  }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.sum); }
};
TH_ROUTE("POST /total", Total);

struct Both : Total {
  static void partition(Rows<account, amount> rows, Rows<owner> owners, Partial& out) {
    for (auto [payer, paid] : rows) out.sum += paid;
    for (auto [id] : owners) out.sum += id;
  }
};
TH_ROUTE("POST /both", Both);

// Keys that lie close together, for which a tally of the Partial would take pages that are never freed.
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
