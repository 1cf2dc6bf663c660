#pragma once

#include <deque>

#include "api/exchange.h"
#include "env/env.h"

namespace th {

// Renders the answers that grow with the catalog: off the loop, and one at a time, so that calls keep the other
// workers. Each one that waits holds a connection, which bounds them. Loop thread only.
class Listings {
 public:
  explicit Listings(Env& env) : env_(env) {}

  // `render` runs on a worker. The caller holds its catalog.
  void answer(Exchange& exchange, Fn<HttpResponse(const Caller&)> render);

 private:
  struct Waiting {
    Exchange exchange;
    Fn<HttpResponse(const Caller&)> render;
  };

  void render_first();

  Env& env_;
  std::deque<Waiting> waiting_;  // The first is being rendered.
};

}  // namespace th
