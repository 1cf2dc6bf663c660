// A service over the table in tables/orders.json. The SDK is described in docs/sdk.md.

#include <tallyhost/service.h>

using namespace tallyhost;

// The columns that the service uses. A deploy checks them against the table.
namespace orders {
constexpr PartitionColumn<"orders.customer_id", std::int64_t> customer_id;
constexpr Column<"orders.placed_at", Time> placed_at;
constexpr Column<"orders.product", std::string> product;
constexpr Column<"orders.total", Decimal<2>> total;
}  // namespace orders

struct Revenue {
  // From the JSON body or the query. A bad argument is answered with a 400 that names it.
  struct Args {
    std::optional<Instant> from, to;
    Keys<std::int64_t> customers;
    TH_FIELDS(from, to, customers)
  };

  // What the rows add up to. The runtime merges that of all partitions into one.
  struct Sales {
    Count orders;
    Sum<Decimal<2>> revenue;
    TH_FIELDS(orders, revenue)
  };
  struct Partial {
    Tally<std::string, Sales> by_product;
    TH_FIELDS(by_product)
  };

  // Runs once, and says which rows to read.
  static Plan handle(const Request& /*request*/, const Args& args) {
    return scan(orders::placed_at.between(args.from, args.to)).keys(args.customers);
  }

  // Runs for each of those rows, on the host that has it. It can only add to the Partial.
  static void row(Row<orders::product, orders::total> row, Partial& out) {
    auto [product, total] = row;
    Sales& sales = out.by_product[product];
    ++sales.orders;
    sales.revenue += total;
  }

  // Runs once, when every partition has answered.
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.by_product); }
};
TH_ROUTE("POST /revenue", Revenue);
