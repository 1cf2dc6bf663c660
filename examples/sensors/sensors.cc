// Temperatures from a fleet of devices: string keys, floats, nulls, ordered rows and sketches.

#include <tallyhost/service.h>

using namespace tallyhost;

namespace readings {
constexpr PartitionColumn<"readings.device", std::string> device;
constexpr Column<"readings.ts", Time> ts;
constexpr Column<"readings.site", std::string> site;
constexpr Column<"readings.celsius", std::optional<double>> celsius;
constexpr Column<"readings.on_battery", bool> on_battery;
}  // namespace readings

// One device, day by day. It visits one partition.
struct Days {
  struct Args {
    Slug device;
    std::optional<Instant> since;
    TH_FIELDS(device, since)
  };
  struct Day {
    Count count;
    Sum<double> sum;
    Min<double> min;
    Max<double> max;
    TH_FIELDS(count, sum, min, max)
  };
  struct Partial {
    Tally<Time, Day> days;
    TH_FIELDS(days)
  };

  static Plan handle(const Request& /*request*/, const Args& args) {
    return scan(readings::ts >= args.since).keys(std::vector{args.device});
  }

  static void row(Row<readings::ts, readings::celsius> row, Partial& out) {
    auto [ts, celsius] = row;
    add_to_each(out.days[std::chrono::floor<std::chrono::days>(ts)], celsius);
  }

  static Response reduce(const Args& args, const Partial& all) {
    return all.days.empty() ? not_found(args.device + " has no readings") : json(table(all.days, "day"));
  }
};
TH_ROUTE("GET /devices/{device}/days", Days);

struct Sites {
  static constexpr Budget budget{.call_bytes = 32 << 20};  // A sketch for each site, from each host.

  struct Args {
    std::optional<std::vector<std::string>> sites;
    std::optional<bool> on_battery;
    TH_FIELDS(sites, on_battery)
  };
  struct Site {
    ApproxDistinct approx_devices;
    Histogram<0, 10, 20, 30> celsius;
    TH_FIELDS(approx_devices, celsius)
  };
  struct Partial {
    Tally<std::string, Site> sites;
    TH_FIELDS(sites)
  };

  static Plan handle(const Request& /*request*/, const Args& args) {
    return scan(readings::site.in(args.sites), readings::on_battery == args.on_battery);
  }

  static void row(Row<readings::site, readings::device, readings::celsius> row, Partial& out) {
    auto [name, device, celsius] = row;
    Site& site = out.sites[name];
    site.approx_devices.add(device);
    site.celsius.add(celsius);
  }

  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.sites); }
};
TH_ROUTE("GET /sites", Sites);

// Every time that a device fell silent for long.
struct Outages {
  struct Args {
    Int<1, 1'000'000'000> longer_than_s = 3600;
    TH_FIELDS(longer_than_s)
  };
  struct Outage {
    Time from, to;
    std::string device;
    TH_FIELDS(from, to, device)
  };
  struct Partial {
    List<Outage> outages;
    TH_FIELDS(outages)
  };

  static Plan handle(const Request& /*request*/, const Args& /*args*/) { return scan(readings::celsius.not_null()); }

  static void key(const Args& args, Group<readings::device, readings::ts> rows, Partial& out) {
    std::optional<Time> last;
    for (auto [ts] : rows) {
      if (last && ts - *last > std::chrono::seconds(args.longer_than_s)) out.outages.push_back({*last, ts, rows.key()});
      last = ts;
    }
  }

  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.outages); }
};
TH_ROUTE("GET /outages", Outages);

// How evenly the readings are spread over the partitions.
struct Balance {
  using Args = NoArgs;
  struct Partial {
    Min<> fewest;
    Max<> most;
    Sum<> all;
    TH_FIELDS(fewest, most, all)
  };

  static Plan handle(const Request& /*request*/, const Args& /*args*/) { return scan(); }

  static void partition(Rows<readings::celsius> rows, Partial& out) {
    std::int64_t count = 0;
    for (auto [celsius] : rows) count += celsius ? 1 : 0;
    add_to_each(out, count);
  }

  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all); }
};
TH_ROUTE("GET /balance", Balance);
