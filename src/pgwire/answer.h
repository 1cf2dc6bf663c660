#pragma once

#include "pgwire/call.h"
#include "query/round.h"

// The coordinator's side of a statement. Safe from any thread.
namespace th::pgwire {

// Nothing for a query that came over HTTP.
Result<std::optional<Inquiry>> inquiry_of(const abi::Request& request);
query::Question question_of(const Inquiry& inquiry, const abi::Request& request);
// See kCheckHeader.
Result<> check_right(const abi::Request& request, const Catalog& catalog);

// These give the call's result. See Reply.
abi::Response render(const query::Description& description, std::int64_t now_us, Level level);
Result<abi::Response> render(const query::Answer& answer, const Inquiry& inquiry, const Allowance& allowance);

}  // namespace th::pgwire
