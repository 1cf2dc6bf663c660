#include "pgwire/sqlstate.h"

#include <algorithm>
#include <array>

namespace th::pgwire {
namespace {

struct State {
  std::string_view reason;
  std::string_view code;
  std::string_view words;  // That the detail must have.
};

// The first that fits holds.
constexpr auto kStates = std::to_array<State>({
    // PostgreSQL's conditions
    {"protocol_violation", "08P01"},
    {"feature_not_supported", "0A000"},
    {"numeric_value_out_of_range", "22003"},
    {"datetime_field_overflow", "22008"},
    {"character_not_in_repertoire", "22021"},
    {"invalid_parameter_value", "22023"},
    {"invalid_text_representation", "22P02"},
    {"invalid_binary_representation", "22P03"},
    {"active_sql_transaction", "25001"},
    {"read_only_sql_transaction", "25006"},
    {"no_active_sql_transaction", "25P01"},
    {"in_failed_sql_transaction", "25P02"},
    {"invalid_sql_statement_name", "26000"},
    {"invalid_authorization_specification", "28000"},
    {"invalid_password", "28P01"},
    {"invalid_cursor_name", "34000"},
    {"invalid_savepoint_specification", "3B001"},
    {"insufficient_privilege", "42501"},
    {"syntax_error", "42601"},
    {"undefined_object", "42704"},
    {"undefined_parameter", "42P02"},
    {"duplicate_cursor", "42P03"},
    {"duplicate_prepared_statement", "42P05"},
    {"out_of_memory", "53200"},
    {"too_many_connections", "53300"},
    {"program_limit_exceeded", "54000"},
    {"object_not_in_prerequisite_state", "55000"},
    {"cant_change_runtime_param", "55P02"},
    {"query_canceled", "57014"},
    {"cannot_connect_now", "57P03"},
    {"handed_over", "57P03"},
    {"idle_session_timeout", "57P05"},
    // The reasons of calls
    {kChangedResultType, "0A000"},
    {"unknown_table", "42P01"},
    {"unknown_column", "42703"},
    {"overflow", "22003"},
    {"memory", "53200"},
    {"overloaded", "53000"},
    {"unsupported_sql", "42883", "the function "},
    {"unsupported_sql", "0A000"},
    // Over HTTP these all have one reason.
    {"bad_sql", "42601", "syntax error"},
    {"bad_sql", "42703", "has no column"},
    {"bad_sql", "42702", "fits several columns"},
    {"bad_sql", "42P01", "no table in FROM"},
    {"bad_sql", "42712", "two tables in FROM"},
    {"bad_sql", "42704", "there is no setting"},
    {"bad_sql", "42803", "must be in GROUP BY"},
    {"bad_sql", "42803", "the aggregate "},
    {"bad_sql", "42P20", "the window function "},
    {"bad_sql", "42883", " cannot take "},
    {"bad_sql", "42P02", "has no value"},
    {"bad_sql", "21000", "has several rows"},
    {"bad_sql", "2201B", "the regular expression "},
    {"bad_sql", "22021", "is not UTF-8"},
    {"bad_sql", "22023", "the name of a time zone"},
    {"bad_sql", "22P02", " is not "},
    {"bad_sql", "54001", "it is too long"},
    {"bad_sql", "54001", " deep"},
    {"bad_sql", "42601"},
});

}  // namespace

std::string_view sqlstate_of(const Error& error) {
  const auto fits = [&](const State& state) {
    return state.reason == error.reason && error.detail.contains(state.words);
  };
  if (const auto* const found = std::ranges::find_if(kStates, fits); found != kStates.end()) return found->code;
  switch (error.code) {
    case Code::bad_request:
      return "22000";
    case Code::unauthenticated:
      return "28000";
    case Code::forbidden:
      return "42501";
    case Code::not_found:
      return "42704";
    case Code::too_large:
    case Code::budget:
      return "54000";
    case Code::deadline:
      return "57014";
    case Code::unavailable:
      return "58000";
    default:
      return "XX000";
  }
}

}  // namespace th::pgwire
