#include "query/postgres/session.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

namespace th::query {

std::optional<std::string> Session::setting(std::string_view name) const {
  const std::string lower = absl::AsciiStrToLower(std::string(name));
  if (const auto own = settings.find(lower); own != settings.end()) return own->second;
  for (const auto& [known, value] : default_settings()) {
    if (absl::EqualsIgnoreCase(known, lower)) return value;
  }
  return std::nullopt;
}

const std::map<std::string, std::string>& default_settings() {
  static const auto* const kDefaults =
      new std::map<std::string, std::string>{{"DateStyle", "ISO, MDY"},
                                             {"IntervalStyle", "postgres"},
                                             {"TimeZone", "UTC"},
                                             {"application_name", ""},
                                             {"bytea_output", "hex"},
                                             {"client_encoding", "UTF8"},
                                             {"client_min_messages", "notice"},
                                             {"default_table_access_method", "heap"},
                                             {"default_transaction_isolation", "read committed"},
                                             {"default_transaction_read_only", "on"},
                                             {"extra_float_digits", "1"},
                                             {"in_hot_standby", "off"},
                                             {"integer_datetimes", "on"},
                                             {"is_superuser", "off"},
                                             {"jit", "off"},
                                             {"lc_collate", "C"},
                                             {"lc_ctype", "C"},
                                             {"max_identifier_length", "63"},
                                             {"max_index_keys", "32"},
                                             {"search_path", "\"$user\", public"},
                                             {"server_encoding", "UTF8"},
                                             {"server_version", "15.0"},
                                             {"server_version_num", "150000"},
                                             {"standard_conforming_strings", "on"},
                                             {"statement_timeout", "0"},
                                             {"transaction_isolation", "read committed"},
                                             {"transaction_read_only", "on"}};
  return *kDefaults;
}

}  // namespace th::query
