#pragma once

#include "api/endpoints.h"

namespace th {

// Someone may give a token where a name belongs.
std::string without_tokens(std::string text);

// Whether it is a deploy, an erasure or an administrative change.
bool is_audited(const Endpoint& endpoint);
// Logs a request that was turned away. `principal` is empty if its token names none.
void audit_refusal(const HttpRequest& request, std::string_view principal, const HttpResponse& refusal);

// Has the log say who asked for a deploy or an administrative change, and how it ended. Other requests are left alone.
// Clearing the line that it returns takes that back.
std::shared_ptr<std::string> audit(const Endpoint& endpoint, Exchange& exchange);

}  // namespace th
