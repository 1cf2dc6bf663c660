// The other version of total_by_sum.cc: it sums each value's excess over 1,000, and counts the rows.

#include <tallyhost/service.h>

using namespace tallyhost;

constexpr Column<"numbers.value", std::int64_t> value;

struct Total {
  struct Args {
    std::optional<std::int64_t> least;
    TH_FIELDS(least)
  };
  struct Partial {
    Count rows;
    Sum<> sum;
    TH_FIELDS(rows, sum)
  };

  static Decision handle(const Request& /*request*/, const Args& args) { return scan(value >= args.least); }
  static void partition(const Args& /*args*/, Rows<value> rows, Partial& out) {
    for (auto [number] : rows) {
      ++out.rows;
      out.sum += number - 1000;
    }
  }
  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json({{"by", "excess"}, {"total", all.sum.value() + all.rows.value() * 1000}});
  }
};
TH_ROUTE("POST /total", Total);
