// Keys of two parts, which the runtime takes unspelled, for test_pairs.py.

#include <tallyhost/service.h>

using namespace tallyhost;

constexpr PartitionColumn<"visits.card", std::int64_t> card;
constexpr Column<"visits.shop", std::string> shop;
constexpr Column<"visits.town", std::string> town;
constexpr Column<"visits.till", std::int64_t> till;

struct Pairs {
  using Args = NoArgs;
  struct Partial {
    Tally<std::tuple<std::string, std::string>, Sum<>> texts;
    Tally<std::tuple<std::int64_t, std::string>, Sum<>> mixed;
    Tally<std::tuple<std::int64_t, std::int64_t>, Sum<>> numbers;
    Tally<std::int64_t, Sum<>> addresses;  // Of a turn's first entry, which is all that the turn gets back.
    TH_FIELDS(texts, mixed, numbers, addresses)
  };
  static constexpr Budget budget{.cpu_ms = 10'000};

  static Plan handle(const Request& /*request*/, const Args& /*args*/) { return scan(); }

  static Response reduce(const Args& /*args*/, const Partial& all) {
    const auto listed = []<class A, class B>(const Tally<std::tuple<A, B>, Sum<>>& tally) {
      std::vector<std::tuple<A, B, std::int64_t>> list;
      for (const auto& [key, sum] : tally) list.emplace_back(std::get<0>(key), std::get<1>(key), sum.narrow());
      return list;
    };
    return json({{"texts", listed(all.texts)},
                 {"mixed", listed(all.mixed)},
                 {"numbers", listed(all.numbers)},
                 {"addresses", all.addresses.size()}});
  }

  // A few rows spell their key themselves, so both ways meet in one tally.
  static void add(const Text& shop, const Text& town, std::int64_t till, Partial& out) {
    (till == 7 ? out.mixed[std::tuple(till, std::string(town))] : out.mixed[std::tuple(till, town)]) += 1;
    out.numbers[std::tuple(till, std::int64_t{shop.size()})] += 1;
  }

  static void note(const Sum<>& entry, Partial& out) { out.addresses[reinterpret_cast<std::intptr_t>(&entry)] += 1; }
};

struct ByRow : Pairs {
  static void row(Row<shop, town, till> row, Partial& out) {
    auto [name, place, number] = row;
    Sum<>& entry = out.texts[std::tuple(name, place)];
    entry += 1;
    note(entry, out);
    add(name, place, number, out);
  }
};
TH_ROUTE("POST /row", ByRow);

// It adds to its entries only when their chunks are gone, and holds more of them than there are slots.
struct ByKey : Pairs {
  static void key(Group<card, shop, town, till> rows, Partial& out) {
    std::vector<Sum<>*> entries;
    for (auto [name, place, number] : rows) {
      entries.push_back(&out.texts[std::tuple(name, place)]);
      add(name, place, number, out);
    }
    for (Sum<>* entry : entries) *entry += 1;
    note(*entries.front(), out);
  }
};
TH_ROUTE("POST /key", ByKey);
