#include "pgwire/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <re2/re2.h>
#include <simdjson.h>

#include <cmath>

#include "base/contains.h"
#include "ingest/formats/bad_input.h"
#include "pgwire/sqlstate.h"
#include "query/postgres/session.h"
#include "sandbox/time_zones.h"

namespace th::pgwire {
namespace {

constexpr auto kReported = std::to_array<std::string_view>(
    {"application_name", "client_encoding", "datestyle", "default_transaction_read_only", "in_hot_standby",
     "integer_datetimes", "intervalstyle", "is_superuser", "server_encoding", "server_version", "session_authorization",
     "standard_conforming_strings", "timezone"});
constexpr auto kFixed = std::to_array<std::string_view>(
    {"in_hot_standby", "integer_datetimes", "is_superuser", "lc_collate", "lc_ctype", "max_identifier_length",
     "max_index_keys", "server_encoding", "server_version", "server_version_num"});
// Tools set these to tune a planner, locks or logs that are not here.
constexpr auto kIgnored = std::to_array<std::string_view>(
    {"check_function_bodies", "cursor_tuple_fraction", "escape_string_warning", "geqo",
     "idle_in_transaction_session_timeout", "idle_session_timeout", "jit", "lc_messages", "lc_monetary", "lock_timeout",
     "max_parallel_workers_per_gather", "plan_cache_mode", "random_page_cost", "row_security", "synchronize_seqscans",
     "synchronous_commit", "transaction_timeout", "work_mem", "xmloption"});

std::unexpected<Error> invalid(std::string_view name, std::string_view value, std::string_view allowed) {
  return refuse("invalid_parameter_value", "invalid value {} for {}; it takes {}", quoted_text(value), name, allowed);
}

std::unexpected<Error> unknown(std::string_view name) {
  return refuse("undefined_object", "unrecognized configuration parameter {}", quoted_text(name));
}

const std::pair<const std::string, std::string>* find_default(const std::string& name) {
  const auto& all = query::default_settings();
  const auto found =
      std::ranges::find_if(all, [&](const auto& one) { return absl::EqualsIgnoreCase(one.first, name); });
  return found != all.end() ? &*found : nullptr;
}

std::optional<Duration> read_duration(const std::string& text) {
  static const RE2 kForm(R"(\s*([0-9]*\.?[0-9]+)\s*(us|ms|s|min|h|d|)\s*)");
  static const std::map<std::string, Duration> kUnits{{"us", 1us},   {"ms", 1ms}, {"", 1ms}, {"s", 1s},
                                                      {"min", 1min}, {"h", 1h},   {"d", 24h}};
  double count = 0;
  std::string unit;
  if (!RE2::FullMatch(text, kForm, &count, &unit)) return std::nullopt;
  const double milliseconds = std::ceil(count * kUnits.at(unit).count() / 1000);
  return milliseconds <= INT32_MAX ? std::optional<Duration>(static_cast<int>(milliseconds) * 1ms) : std::nullopt;
}

// In the largest unit that divides it.
std::string spell_duration(Duration time) {
  if (time == 0us) return "0";
  for (const auto& [unit, name] :
       std::to_array<std::pair<Duration, std::string_view>>({{24h, "d"}, {1h, "h"}, {1min, "min"}, {1s, "s"}})) {
    if (time % unit == 0us) return fmt::format("{}{}", time / unit, name);
  }
  return fmt::format("{}ms", time / 1ms);
}

// As in america/new_york.
std::string with_capitals(std::string name) {
  for (std::size_t at = 0; at < name.size(); ++at) {
    const bool is_first = at == 0 || !absl::ascii_isalpha(name[at - 1]);
    name[at] = is_first ? absl::ascii_toupper(name[at]) : absl::ascii_tolower(name[at]);
  }
  return name;
}

// A bare number counts hours east of Greenwich, and any other offset west, as do the zones Etc/GMT+5 and so on.
Result<std::string> check_zone(const std::string& text) {
  static const RE2 kUtc("(?i)utc|gmt|z|zulu");
  static const RE2 kEast(R"(([+-]?\d{1,2}))");
  static const RE2 kWest(R"((?i)(?:utc|gmt|<[^>]*>)?([+-]?\d{1,2})(?::00)*)");
  std::string name = text;
  if (int hours = 0; RE2::FullMatch(text, kUtc) || RE2::FullMatch(text, kWest, &hours)) {
    if (RE2::FullMatch(text, kEast)) hours = -hours;
    if (hours == 0) return "UTC";
    name = fmt::format("Etc/GMT{:+}", hours);
  }
  for (const std::string& spelling : {name, with_capitals(name), absl::AsciiStrToUpper(name)}) {
    if (find_system_zone(spelling)) return spelling;
  }
  return invalid("TimeZone", text, "a name such as 'America/New_York', or whole hours");
}

Result<std::string> check_date_style(const std::string& lower) {
  std::string order = "MDY";
  for (const auto word : absl::StrSplit(lower, absl::ByAnyChar(", "), absl::SkipEmpty())) {
    if (word == "dmy" || word == "ymd") {
      order = absl::AsciiStrToUpper(word);
    } else if (word != "iso" && word != "mdy" && word != "us") {
      return invalid("DateStyle", lower, "ISO");
    }
  }
  return "ISO, " + order;
}

Result<std::string> check_value(const std::string& name, const std::string& value, std::string_view user) {
  const std::string lower = absl::AsciiStrToLower(value);
  const auto only = [&](std::initializer_list<std::string_view> words, std::string shown) -> Result<std::string> {
    return contains(words, lower) ? Result<std::string>(shown) : invalid(name, value, shown);
  };
  if (value.contains('\0') || !simdjson::validate_utf8(value)) return invalid(name, value, "UTF-8");
  if (name == "timezone") return check_zone(value);
  if (name == "datestyle") return check_date_style(lower);
  if (name == "intervalstyle") return only({"postgres"}, "postgres");
  if (name == "standard_conforming_strings") return only({"on", "true", "yes", "1"}, "on");
  if (name.ends_with("transaction_isolation")) return only({"read committed", "read uncommitted"}, "read committed");
  if (name.ends_with("transaction_read_only")) return "on";
  if (name == "client_encoding") {
    if (lower == "sql_ascii") return "SQL_ASCII";  // The client takes the bytes as they are.
    return only({"utf8", "utf-8", "unicode", "'utf-8'"}, "UTF8");
  }
  if (name == "statement_timeout") {
    const std::optional<Duration> time = read_duration(value);
    return time ? Result<std::string>(spell_duration(*time)) : invalid(name, value, "a time such as '30s'");
  }
  if ((name == "role" || name == "session_authorization") && value != user && (name != "role" || lower != "none"))
    return refuse("insufficient_privilege", "a session keeps its principal; connect as {}", quoted_text(value));
  return value;
}

}  // namespace

Result<std::optional<std::string>> check_setting(const std::string& name, const std::optional<std::string>& value,
                                                 std::string_view user) {
  if (contains(kFixed, name)) return refuse("cant_change_runtime_param", "parameter {} cannot be changed", name);
  const bool is_known = find_default(name) != nullptr || contains(kIgnored, name) || name == "role" ||
                        name == "session_authorization" || name.starts_with("enable_") || name.contains('.');
  if (!is_known || !simdjson::validate_utf8(name)) return unknown(name);
  if (!value) return std::nullopt;
  return TH_TRY(check_value(name, *value, user));
}

Result<Setting> show_setting(std::string_view name, const Settings& settings, std::string_view user) {
  const std::string lower = absl::AsciiStrToLower(std::string(name));
  const auto* const usual = find_default(lower);
  if (const auto own = settings.find(lower); own != settings.end())
    return Setting{usual != nullptr ? usual->first : lower, own->second};
  if (usual != nullptr) return *usual;
  if (lower == "session_authorization") return Setting{lower, user};
  if (lower == "role") return Setting{lower, "none"};
  if (contains(kIgnored, lower)) return Setting{lower, lower.ends_with("_timeout") ? "0" : ""};
  return unknown(name);
}

std::vector<Setting> show_all_settings(const Settings& settings) {
  Settings names = settings;
  for (const auto& [name, value] : query::default_settings()) names.emplace(absl::AsciiStrToLower(name), value);
  std::vector<Setting> all;
  for (const auto& [name, value] : names) all.push_back(*show_setting(name, settings, {}));
  return all;
}

std::span<const std::string_view> reported_settings() { return kReported; }

Result<Settings> read_options(std::string_view options) {
  static const RE2 kOption(R"(\s*(?:-c\s*|--)([^\s=]+)=((?:[^\s\\]|\\.)*)\s*)");
  Settings settings;
  re2::StringPiece rest(options.data(), options.size());
  for (std::string name, value; RE2::Consume(&rest, kOption, &name, &value);) {
    RE2::GlobalReplace(&value, R"(\\(.))", R"(\1)");
    settings[absl::AsciiStrToLower(absl::StrReplaceAll(name, {{"-", "_"}}))] = value;
  }
  if (trimmed({rest.data(), rest.size()}).empty()) return settings;
  return refuse("syntax_error", "options are written like -c name=value, and not {}", quoted_text(options));
}

std::size_t size_bytes_of(const Settings& settings) {
  constexpr std::size_t kBytesOfAnEntry = 96;
  std::size_t size_bytes = 0;
  for (const auto& [name, value] : settings) size_bytes += name.size() + value.size() + kBytesOfAnEntry;
  return size_bytes;
}

Result<> check_size(const Settings& settings) {
  constexpr std::size_t kMostBytes = 8_KiB;
  if (size_bytes_of(settings) <= kMostBytes) return {};
  return refuse("program_limit_exceeded", "the settings of a session may have {} bytes", kMostBytes);
}

Duration statement_timeout_of(const Settings& settings) {
  const auto found = settings.find("statement_timeout");
  return found != settings.end() ? read_duration(found->second).value_or(0us) : 0us;
}

Result<absl::TimeZone> zone_of(const Settings& settings) {
  const auto found = settings.find("timezone");
  if (found == settings.end() || found->second == "UTC") return absl::UTCTimeZone();
  if (const std::optional<absl::TimeZone> zone = find_system_zone(found->second)) return *zone;
  return invalid("TimeZone", found->second, "a zone that every node's tzdata has");
}

}  // namespace th::pgwire
