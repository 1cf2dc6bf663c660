#include "os/process/limit_table.h"

#include <array>
#include <boost/pfr/core.hpp>
#include <charconv>
#include <cmath>
#include <span>

#include "base/contains.h"
#include "base/log.h"

namespace th {
namespace {

struct Unit {
  std::string_view suffix;
  std::uint64_t size;
};

// Largest first.
constexpr std::array<Unit, 6> kTimeUnits{
    {{"d", 24h / 1us}, {"h", 1h / 1us}, {"min", 1min / 1us}, {"s", 1s / 1us}, {"ms", 1ms / 1us}, {"us", 1}}};
constexpr std::array<Unit, 4> kByteUnits{{{"GiB", 1_GiB}, {"MiB", 1_MiB}, {"KiB", 1_KiB}, {"", 1}}};
constexpr std::array<Unit, 1> kNoUnit{{{"", 1}}};
// Leaves room to add and multiply periods without overflow.
constexpr Duration kLongestPeriod = 100 * 365 * 24h;

// Earlier releases had these, so a node still starts with them in its file.
constexpr auto kRetiredLimits =
    std::to_array<std::string_view>({"backlog_percent", "burst_backlog_percent", "wave_gap_per_host", "wave_spacing",
                                     "longest_wave_gap", "slowest_wave_gap", "relay_turn", "trial_rows", "audited_rows",
                                     "slice_rows", "rehearsal_percent", "rehearsal_orders"});

template <class Struct>
inline constexpr Struct kSample{};

// The compiler spells the argument as "[kField = &kSample.name]".
template <auto kField>
constexpr std::string_view field_name() {
  constexpr std::string_view kSpelled = __PRETTY_FUNCTION__;
  constexpr std::size_t kStart = kSpelled.rfind('.') + 1;
  return kSpelled.substr(kStart, kSpelled.rfind(']') - kStart);
}
static_assert(field_name<&kSample<Limits>.body_bytes>() == "body_bytes");

template <class Field>
struct Plain {
  using Type = Field;
};
template <class Value>
struct Plain<OrZero<Value>> {
  using Type = Value;
};

template <class Field, class Visit>
void for_each_limit(const std::string& name, Field& field, Visit& visit) {
  if constexpr (std::is_aggregate_v<Field>) {
    const std::string prefix = name.empty() ? "" : name + ".";
    [&]<std::size_t... kIndex>(std::index_sequence<kIndex...> /*all*/) {
      (for_each_limit(prefix + std::string(field_name<&boost::pfr::get<kIndex>(kSample<std::remove_const_t<Field>>)>()),
                      boost::pfr::get<kIndex>(field), visit),
       ...);
    }(std::make_index_sequence<boost::pfr::tuple_size_v<Field>>());
  } else {
    visit(name, field);
  }
}

std::span<const Unit> units_of(std::string_view name) {
  return name.contains("bytes") ? std::span<const Unit>(kByteUnits) : kNoUnit;
}

std::optional<std::uint64_t> parse_amount(std::string_view text, std::span<const Unit> units, std::uint64_t most) {
  std::uint64_t count = 0;
  const auto [stop, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  for (const Unit& unit : units) {
    if (error == std::errc() && text.substr(stop - text.data()) == unit.suffix && count <= most / unit.size) {
      return count * unit.size;
    }
  }
  return std::nullopt;
}

std::string show_amount(std::uint64_t amount, std::span<const Unit> units) {
  while (units.size() > 1 && (amount == 0 || amount % units.front().size != 0)) units = units.subspan(1);
  return fmt::format("{}{}", amount / units.front().size, units.front().suffix);
}

// Returns what the value should have been, if it is not.
template <class Field>
std::optional<std::string_view> parse_field(std::string_view name, std::string_view text, Field& field) {
  if constexpr (std::is_same_v<Field, bool>) {
    if (text != "true" && text != "false") return "true or false";
    field = text == "true";
  } else if constexpr (std::is_same_v<Field, Duration>) {
    const auto amount = parse_amount(text, kTimeUnits, kLongestPeriod.count());
    if (!amount) return "a period such as 250ms, 30s, 5min, 24h or 30d";
    field = Duration(*amount);
  } else if constexpr (std::is_floating_point_v<Field>) {
    const auto [stop, error] = std::from_chars(text.data(), text.data() + text.size(), field);
    if (error != std::errc() || stop != text.data() + text.size() || !std::isfinite(field) || field < 0) {
      return "a number that is not negative";
    }
  } else {
    const auto amount = parse_amount(text, units_of(name), std::numeric_limits<Field>::max() / 2);
    if (!amount)
      return name.contains("bytes") ? "a size such as 4096, 64KiB, 16MiB or 1GiB" : "a whole number in range";
    field = static_cast<Field>(*amount);
  }
  return std::nullopt;
}

template <class Field>
std::string show_field(std::string_view name, Field field) {
  if constexpr (std::is_same_v<Field, Duration>) {
    return show_amount(field.count(), kTimeUnits);
  } else if constexpr (std::is_same_v<Field, bool> || std::is_floating_point_v<Field>) {
    return fmt::format("{}", field);
  } else {
    return show_amount(field, units_of(name));
  }
}

}  // namespace

Result<std::uint64_t> parse_size(std::string_view text) {
  if (const auto bytes = parse_amount(text, kByteUnits, UINT64_MAX / 2)) return *bytes;
  return fail(Code::bad_request, "config", "'{}' is not a size such as 512MiB or 4GiB", text);
}

Limits limits_for_memory(std::uint64_t memory_bytes) {
  constexpr std::uint64_t kUsualMiB = 4_GiB / 1_MiB;
  const std::uint64_t memory_mib = std::max<std::uint64_t>(memory_bytes / 1_MiB, kUsualMiB / 16);
  Limits limits;
  limits.row_cache_bytes = limits.row_cache_bytes / kUsualMiB * memory_mib / 1_MiB * 1_MiB;
  const auto shrink = [mib = std::min(memory_mib, kUsualMiB)](auto&... sizes) {
    ((sizes = sizes / kUsualMiB * mib / 1_MiB * 1_MiB), ...);
  };
  shrink(limits.result_cache_bytes, limits.partial_cache_bytes, limits.cached_entry_bytes, limits.new_rows_bytes,
         limits.write_bodies_bytes, limits.kept_tally_bytes, limits.bodies_in_flight_bytes);
  // A connection may hold about 100 KiB that no other limit counts: a head, a small body and a small answer.
  limits.http_connections = std::min<std::uint64_t>(limits.http_connections, memory_mib * 1_MiB / 192_KiB);
  // A load's rate is what it has in flight over the time of one write, so a large entry node may hold more.
  const std::uint64_t growth = std::clamp<std::uint64_t>(memory_mib / kUsualMiB, 1, 4);
  limits.write_bodies_bytes *= growth;
  limits.bodies_in_flight_bytes *= growth;
  // So that body_bytes can be raised as far as on a larger machine.
  limits.bodies_in_flight_bytes = std::max(limits.bodies_in_flight_bytes, 2 * limits.message_bytes);
  return limits;
}

Result<> set_limit(Limits& limits, std::string_view name, std::string_view value) {
  if (name == "slicing_patience") name = "sums_patience";  // As earlier releases call it.
  if (contains(kRetiredLimits, name)) {
    log::warn("the limit {} no longer has any effect", name);
    return {};
  }
  Result<> outcome = fail(Code::bad_request, "config", "there is no limit '{}'; --show-config lists them", name);
  auto set = [&]<class Field>(const std::string& candidate, Field& field) {
    if (candidate != name) return;
    using Value = Plain<Field>::Type;
    constexpr bool kTakesZero = std::is_same_v<Field, bool> || !std::is_same_v<Field, Value>;
    Value parsed{};
    auto wanted = parse_field(name, value, parsed);
    if (!wanted && parsed == Value() && !kTakesZero) wanted = "more than zero";
    if (!wanted) field = parsed;
    outcome = wanted ? fail(Code::bad_request, "config", "{} must be {}, not '{}'", name, *wanted, value) : Result<>();
  };
  for_each_limit("", limits, set);
  return outcome;
}

Result<> set_limit(Limits& limits, std::string_view setting) {
  const std::size_t equals = setting.find('=');
  if (equals == std::string_view::npos)
    return fail(Code::bad_request, "usage", "--set takes NAME=VALUE, not '{}'", setting);
  return set_limit(limits, setting.substr(0, equals), setting.substr(equals + 1));
}

std::vector<std::pair<std::string, std::string>> list_limits(const Limits& limits) {
  std::vector<std::pair<std::string, std::string>> all;
  auto add = [&all]<class Field>(const std::string& name, Field field) {
    all.emplace_back(name, show_field<typename Plain<Field>::Type>(name, field));
  };
  for_each_limit("", limits, add);
  return all;
}

Result<> check_limits(const Limits& limits) {
  const std::array<std::pair<bool, std::string_view>, 6> rules{{
      {limits.message_bytes <= 1_GiB, "message_bytes must be at most 1GiB"},
      {limits.body_bytes < limits.message_bytes, "body_bytes must be less than message_bytes"},
      {limits.body_bytes <= limits.bodies_in_flight_bytes / 2,
       "bodies_in_flight_bytes must be twice body_bytes or more"},
      {limits.header_bytes <= 1_MiB, "header_bytes must be at most 1MiB"},
      {limits.heartbeat_interval * 2 <= limits.suspect_after, "suspect_after must be twice heartbeat_interval or more"},
      {limits.default_deadline <= limits.longest_deadline, "default_deadline must be at most longest_deadline"},
  }};
  for (const auto& [holds, rule] : rules) {
    if (!holds) return fail(Code::bad_request, "config", "{}", rule);
  }
  return {};
}

}  // namespace th
