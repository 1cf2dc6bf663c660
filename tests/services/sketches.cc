// Every measure whose size depends on its values, under each key of a tally.

#include <tallyhost/service.h>

using namespace tallyhost;

constexpr Column<"samples.series", std::int64_t> series;
constexpr Column<"samples.value", double> value;

struct Sketches {
  using Args = NoArgs;
  struct Each {
    ApproxQuantiles<double> quantiles;
    Sum<double> sum;
    ApproxDistinct distinct;
    Histogram<-1000, 0, 1000> histogram;
    TH_FIELDS(quantiles, sum, distinct, histogram)
  };
  struct Partial {
    Tally<std::int64_t, Each> by_series;
    TH_FIELDS(by_series)
  };

  // An eighth of the default, and less than 16 keys would need if each had a bucket for every double.
  static constexpr Budget budget{.cpu_ms = 10'000, .memory_bytes = 32 << 20};

  static Plan handle(const Request& /*request*/, const Args& /*args*/) { return scan(); }
  static void row(Row<series, value> row, Partial& out) {
    auto [key, number] = row;
    add_to_each(out.by_series[key], number);
  }
  static Response reduce(const Args& /*args*/, const Partial& all) {
    std::vector<Json> answers;
    for (const auto& [key, each] : all.by_series) {
      const auto median = each.quantiles.bracket(0.5).value();
      answers.emplace_back(
          std::tie(median.lowest, median.highest, median.rank, each.sum, each.distinct, each.histogram));
    }
    return json(answers);
  }
};
TH_ROUTE("POST /sketches", Sketches);
