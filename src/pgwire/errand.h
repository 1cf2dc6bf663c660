#pragma once

#include "base/limits.h"
#include "env/http.h"
#include "env/loop.h"
#include "pgwire/session.h"

namespace th::pgwire {

Error error_of(const HttpResponse& refusal);

// Takes a session's request through the node's HTTP interface. PostgreSQL's clients do not retry, so it does that until
// the request's time is over, or `given_up` is set. Calls `done` once, with the body of the result. Loop thread only.
void run_errand(Loop& loop, HttpHandler& handler, const Limits& limits, Request request, bool crowds_node,
                std::shared_ptr<const std::atomic<bool>> given_up, Done<Bytes> done);

}  // namespace th::pgwire
