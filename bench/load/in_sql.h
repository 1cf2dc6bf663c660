// The risk service's summary and its two tops as queries.
#pragma once

#include "traffic.h"

namespace tallybench {

bool has_sql(const Call& call);
// The body for POST /v1/query. `accounts` is the call's list as JSON.
std::string query_body(const Ledger& ledger, const Call& call, std::string_view accounts);
// What the service would have answered with these rows.
std::string as_services_answer(const Call& call, const std::string& body);

}  // namespace tallybench
