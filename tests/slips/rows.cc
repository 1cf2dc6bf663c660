// Keeps cells past their chunk, and joins and ranks by right and wrong keys. `how` picks the way.

#include <tallyhost/service.h>

#include <set>

using namespace tallyhost;

constexpr PartitionColumn<"sales.card", std::int64_t> card;
constexpr Column<"sales.shop", std::int64_t> shop;
constexpr Column<"sales.note", std::string> note;
constexpr Column<"sales.amount", std::int64_t> amount;
constexpr PartitionColumn<"shops.id", std::int64_t> shop_id;
constexpr Column<"shops.kind", std::int64_t> shop_kind;

struct Route {
  struct Args {
    std::string how;
    TH_FIELDS(how)
  };
  struct Partial {
    Tally<std::int64_t, Sum<>> sums;
    TH_FIELDS(sums)
  };
  static Plan handle(const Request& /*request*/, const Args& /*args*/) { return scan(); }
  static Response reduce(const Args& /*args*/, const auto& all) { return json(all.sums); }
};

struct DistinctNotes : Route {
  static void partition(const Args& args, Rows<note> rows, Partial& out) {
    std::set<std::string_view> views;
    std::vector<Text> texts;
    for (auto [text] : rows) args.how == "view" ? void(views.insert(text)) : texts.push_back(text);
    views.insert(texts.begin(), texts.end());
    out.sums[0] += std::ssize(views);
  }
};
TH_ROUTE("POST /distinct-notes", DistinctNotes);

struct LookupJoin : Route {
  static void partition(Rows<card, shop, amount> rows, Lookup<shop_id, shop_kind> kinds, Partial& out) {
    for (auto [payer, payee, paid] : rows) {
      if (const auto* kind = kinds.find(payee)) out.sums[std::get<0>(*kind)] += paid;
    }
  }
};
TH_ROUTE("POST /lookup-join", LookupJoin);

#ifdef WITH_TWO_INPUTS
struct MapJoin : Route {
  static void partition(Rows<card, shop, amount> rows, Rows<shop_id, shop_kind> shops, Partial& out) {
    Map<std::int64_t, std::int64_t> kinds;
    for (auto [id, kind] : shops) kinds[id] = kind;
    for (auto [payer, payee, paid] : rows) {
      if (const auto* kind = kinds.find(payee)) out.sums[*kind] += paid;
    }
  }
};
TH_ROUTE("POST /map-join", MapJoin);
#endif

struct Best : Route {
  struct Partial {
    LocalTop<card> sums;
    TH_FIELDS(sums)
  };
  static constexpr bool additive = true;

  static void partition(const Args& args, Rows<card, shop, amount> rows, Partial& out) {
    out.sums.keep(1);
    for (auto [cards, shops, amounts] : rows.chunks()) out.sums.add(args.how == "cards" ? cards : shops, amounts);
  }
};
TH_ROUTE("POST /best", Best);
