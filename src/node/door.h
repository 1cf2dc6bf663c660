#pragma once

#include "env/http.h"

namespace th {

// Passes requests on, and counts the open ones, so that a node that stops can answer those that it had taken. Later
// ones are not counted, or busy clients could keep it running. Loop thread only.
class Door final : public HttpHandler {
 public:
  explicit Door(HttpHandler& inside) : inside_(inside) {}

  void screen(HttpRequest head, Fn<void(Screened)> done) override { inside_.screen(std::move(head), std::move(done)); }
  void handle(HttpRequest request, Fn<void(HttpResponse)> respond) override {
    if (!counting_) return inside_.handle(std::move(request), std::move(respond));
    ++open_;
    inside_.handle(std::move(request), [this, respond = std::move(respond)](HttpResponse response) mutable {
      --open_;
      respond(std::move(response));
    });
  }

  void stop_counting() { counting_ = false; }
  bool owes_answers() const { return open_ > 0; }

 private:
  HttpHandler& inside_;
  std::size_t open_ = 0;
  bool counting_ = true;
};

}  // namespace th
