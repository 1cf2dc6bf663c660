#include "api/listings.h"

#include "api/problem.h"

namespace th {

void Listings::answer(Exchange& exchange, Fn<HttpResponse(const Caller&)> render) {
  waiting_.push_back({std::move(exchange), std::move(render)});
  if (waiting_.size() == 1) render_first();
}

void Listings::render_first() {
  Waiting& first = waiting_.front();
  auto work = [caller = first.exchange.caller, given_up = first.exchange.request.given_up,
               render = std::move(first.render)]() mutable {
    return given_up && *given_up ? problem({Code::deadline, "waited", "the client has hung up"}) : render(caller);
  };
  offload(env_, Pool::request, std::move(work), [this](HttpResponse response) {
    auto respond = std::move(waiting_.front().exchange.respond);
    waiting_.pop_front();
    if (!waiting_.empty()) render_first();
    respond(std::move(response));
  });
}

}  // namespace th
