#pragma once

#include "base/result.h"
#include "env/http.h"

namespace th {

bool status_has_body(unsigned status);

// The status line and headers, through the blank line. The server alone says how the message is framed, and a header
// that could end its line early is left out.
Bytes response_head(const HttpResponse& response, bool keep_alive);

// The problem+json answer to a request that the server itself refuses.
HttpResponse transport_refusal(const Error& error);

}  // namespace th
