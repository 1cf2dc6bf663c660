// Ordinary and mistaken uses of row() and key(), for test_shapes.py.

#include <tallyhost/service.h>

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <unordered_map>

using namespace tallyhost;

constexpr PartitionColumn<"sales.card", std::string> card;
constexpr Column<"sales.shop", std::string> shop;
constexpr Column<"sales.amount", std::int64_t> amount;
constexpr PartitionColumn<"cards.name", std::string> name;
constexpr Column<"cards.rate", std::int32_t> rate;

struct Summing {
  struct Args {
    std::string how;
    Keys<std::string> cards;
    TH_FIELDS(how, cards)
  };
  struct Partial {
    Tally<std::string, Sum<>> sums;
    Top<std::int64_t> top;
    Sum<> total;
    TH_FIELDS(sums, top, total)
  };
  static constexpr Budget budget{.cpu_ms = 10'000, .memory_bytes = 16 << 20};

  static Plan handle(const Request& /*request*/, const Args& args) { return scan().keys(args.cards); }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.sums); }
};

const std::map<std::string, std::int64_t> kFactors{{"one", 1}, {"two", 2}};
const Map<std::tuple<std::string, int>, std::int64_t> kShares = [] {
  Map<std::tuple<std::string, int>, std::int64_t> shares;
  shares[std::tuple("a name that is not short", 1)] = 3;
  shares[std::tuple("b", 2)] = -1;
  return shares;
}();
const auto kCopiedShares = kShares;
const struct Weights {
  Weights() {
    for (const double weight : {1e100, 1.0, -1e100}) tally[1] += weight;
    tally[0] += 0;
  }
  Tally<int, Sum<double>> tally;
} kWeights;
std::int64_t previous = 0;

std::vector<std::int64_t> parts_of(std::int64_t paid) {
  std::vector<std::int64_t> parts(200, paid / 200);
  parts[77] += paid % 200;
  return parts;
}

// Each way that is not refused gives back what was paid.
[[gnu::noinline]] std::int64_t pass_through(const std::string& how, std::int64_t paid, Summing::Partial& out) {
  if (how == "text") return std::stoll(std::string(40, ' ') + std::to_string(paid));
  if (how == "global map") return paid * kFactors.at("one");
  if (how == "found in a Map") return -paid * *kShares.find(std::tuple("b", 2));
  if (how == "loop over a Map") {
    std::int64_t sum = 0;
    for (const auto& [key, share] : paid % 2 == 0 ? kShares : kCopiedShares) sum += paid * share * std::get<1>(key);
    return sum;
  }
  if (how == "global tally") return paid * std::llround(std::next(kWeights.tally.begin())->second.value());
  if (how == "function") return std::function([parts = std::array<std::int64_t, 9>{paid}] { return parts[0]; })();
  if (how == "shared") return *std::make_shared<std::int64_t>(paid);
  if (how == "hash map") return std::unordered_map<std::int64_t, std::int64_t>{{1, paid}, {2, 0}}[1];
  if (how == "stable sort") {
    std::vector<std::int64_t> parts = parts_of(paid);
    std::ranges::stable_sort(parts);
    return std::accumulate(parts.begin(), parts.end(), std::int64_t{0});
  }
  if (how == "aligned") {
    struct alignas(256) Aligned {
      std::int64_t value;
    };
    const std::vector<Aligned> kept(3, {paid});
    const volatile auto address = reinterpret_cast<std::uintptr_t>(kept.data());
    return kept[2].value + address % 256;
  }
  if (how == "own tally") {
    Tally<std::tuple<std::int64_t, std::string>, Sum<double>> own;
    for (const std::int64_t part : parts_of(paid)) own[std::tuple(1, "a")] += part;
    return std::llround(own.begin()->second.value());
  }
  if (how == "global") return std::exchange(previous, paid);
  if (how == "static set") {
    static std::set<std::int64_t> seen;
    return seen.insert(paid).second ? paid : 0;
  }
  if (how == "static const") {
    static const std::set<std::int64_t> kCodes{1, 2};
    return kCodes.contains(paid) ? 0 : paid;
  }
  if (how == "read") return out.total.narrow();
  if (how == "reset") out.total = {};
  if (how == "keep") out.top.keep(3);
  if (how == "overflow") return paid * INT64_MAX;
  if (how == "keys") return std::ssize(*Keys<>::withheld().list());
  if (how == "hoard") log_line(std::string(20 << 20, 'x'));
  return paid;
}

// With "many", through more references than the runtime has slots for.
void add(const std::string& how, const Text& key, std::int64_t paid, Summing::Partial& out) {
  if (how != "many") return out.sums[key].add(pass_through(how, paid, out));
  std::vector<Sum<>*> sums;
  const std::vector<std::int64_t> parts = parts_of(paid);
  for (std::size_t i = 0; i < parts.size(); ++i) {
    sums.push_back(&out.sums[key]);
    out.top[i] += 1;
  }
  for (std::size_t i = 0; i < parts.size(); ++i) *sums[i] += parts[i];
}

struct ByRow : Summing {
  static void row(const Args& args, Row<shop, amount> row, Partial& out) {
    auto [payee, paid] = row;
    add(args.how, payee, paid, out);
  }
};
TH_ROUTE("POST /row", ByRow);

struct ByKey : Summing {
  static void key(const Args& args, Group<card, shop, amount> rows, Partial& out) {
    for (auto [payee, paid] : rows) add(args.how, payee, paid, out);
  }
};
TH_ROUTE("POST /key", ByKey);

// Three ways to the amounts of each card that has a rate, times that rate.
struct JoinByKey : Summing {
  static void key(Group<card, amount> sales, Group<name, rate> cards, Partial& out) {
    const auto owner = cards.only();
    if (!owner) return;
    for (auto [paid] : sales) out.sums[sales.key()] += paid * std::get<0>(*owner);
  }
};
TH_ROUTE("POST /join/key", JoinByKey);

struct JoinByLookup : Summing {
  static void partition(const Args& args, Rows<card, shop, amount> sales, Lookup<name, rate> cards, Partial& out) {
    for (auto [payer, payee, paid] : sales) {
      const auto* const owner = cards.find(args.how == "by shop" ? payee : payer);
      if (owner != nullptr) out.sums[payer] += paid * std::get<0>(*owner);
    }
  }
};
TH_ROUTE("POST /join/lookup", JoinByLookup);

struct JoinInReduce : Summing {
  struct Sides {
    Sum<> paid;
    Count sales;
    Max<> factor;
    TH_FIELDS(paid, sales, factor)
  };
  struct Partial {
    Tally<std::string, Sides> cards;
    TH_FIELDS(cards)
  };
  using Inputs = std::tuple<Row<amount, card>, Row<name, rate>>;

  static Plan handle(const Request& /*request*/, const Args& args) { return scan().keys(args.cards, card, name); }
  static void row(Row<amount, card> row, Partial& out) {
    auto [paid, payer] = row;
    out.cards[payer].paid += paid;
    ++out.cards[payer].sales;
  }
  static void row(Row<name, rate> row, Partial& out) { out.cards[std::get<0>(row)].factor.add(std::get<1>(row)); }
  static Response reduce(const Args& /*args*/, const Partial& all) {
    std::map<std::string, Int128> sums;
    for (const auto& [payer, sides] : all.cards) {
      if (sides.sales.value() != 0 && sides.factor.value()) sums[payer] = sides.paid.value() * *sides.factor.value();
    }
    return json(sums);
  }
};
TH_ROUTE("POST /join/reduce", JoinInReduce);
