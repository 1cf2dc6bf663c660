#pragma once

#include <absl/time/time.h>

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"

// The settings of a session. One that would change an answer is either heeded or refused, and the others are only kept.
namespace th::pgwire {

// Those that were set, by names in lower case.
using Settings = std::map<std::string, std::string>;
using Setting = std::pair<std::string, std::string>;

// The value as SHOW will give it. `name` is in lower case. No value stands for the default.
Result<std::optional<std::string>> check_setting(const std::string& name, const std::optional<std::string>& value,
                                                 std::string_view user);
// With the name as PostgreSQL spells it.
Result<Setting> show_setting(std::string_view name, const Settings& settings, std::string_view user);
std::vector<Setting> show_all_settings(const Settings& settings);
// Those of which ParameterStatus tells.
std::span<const std::string_view> reported_settings();

// The `options` of a first message, such as "-c statement_timeout=5s".
Result<Settings> read_options(std::string_view options);

std::size_t size_bytes_of(const Settings& settings);
// They travel with every query.
Result<> check_size(const Settings& settings);
Duration statement_timeout_of(const Settings& settings);
Result<absl::TimeZone> zone_of(const Settings& settings);

}  // namespace th::pgwire
