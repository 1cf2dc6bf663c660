#include "pgwire/readiness.h"

#include "pgwire/errand.h"

namespace th::pgwire {
namespace {

constexpr Duration kGap = 1s;
constexpr Duration kGapWhileClientsWait = 50ms;

}  // namespace

void Readiness::await(Task admit) {
  waiting_.push_back(std::move(admit));
  ask();
}

void Readiness::ask() {
  if (std::exchange(is_asking_, true)) return;
  handler_.handle({.method = "GET", .target = "/readyz"}, [self = std::weak_ptr(self_)](const HttpResponse& response) {
    if (const auto alive = self.lock()) (*alive)->take(response);
  });
}

void Readiness::take(const HttpResponse& response) {
  is_asking_ = false;
  if (response.status == 200) {
    unready_since_.reset();
    for (Task& admit : std::exchange(waiting_, {})) admit();
  } else {
    const Error cause = error_of(response);
    unready_since_ = unready_since_.value_or(loop_.now());
    if (cause.reason == "handed_over" || loop_.now() - *unready_since_ >= kPatience) {
      waiting_.clear();
      end_sessions_(refuse("cannot_connect_now", "{}", cause.detail).error());
    }
  }
  timer_.start(waiting_.empty() ? kGap : kGapWhileClientsWait, [this] { ask(); });
}

}  // namespace th::pgwire
