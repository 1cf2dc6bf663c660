// One of two versions of a service. Their partials share a name but not a meaning, so a mix gives a wrong total.

#include <tallyhost/service.h>

using namespace tallyhost;

constexpr Column<"numbers.value", std::int64_t> value;

struct Total {
  struct Args {
    std::optional<std::int64_t> least;
    TH_FIELDS(least)
  };
  struct Partial {
    Sum<> sum;
    TH_FIELDS(sum)
  };

  static Decision handle(const Request& /*request*/, const Args& args) { return scan(value >= args.least); }
  static void partition(const Args& /*args*/, Rows<value> rows, Partial& out) {
    for (auto [number] : rows) out.sum += number;
  }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json({{"by", "sum"}, {"total", all.sum}}); }
};
TH_ROUTE("POST /total", Total);
