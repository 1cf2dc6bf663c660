// Counts the payments whose account number plus `offset` is an account. Only at 0 is that account sure to be at hand.

#include <tallyhost/service.h>

#include <set>

using namespace tallyhost;

constexpr PartitionColumn<"payments.account_id", std::int64_t> payer;
constexpr PartitionColumn<"accounts.account_id", std::int64_t> owner;

struct Pairs {
  struct Args {
    std::int64_t offset = 0;
    TH_FIELDS(offset)
  };
  struct Partial {
    Sum<> pairs;
    TH_FIELDS(pairs)
  };

  static Plan handle(const Request& /*request*/, const Args& /*args*/) { return scan(); }
  static void partition(const Args& args, Rows<payer> payments, Rows<owner> accounts, Partial& out) {
    std::set<std::int64_t> known;
    for (auto [account] : accounts) known.insert(account);
    for (auto [account] : payments) out.pairs += known.count(account + args.offset);
  }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.pairs); }
};
TH_ROUTE("GET /pairs", Pairs);
