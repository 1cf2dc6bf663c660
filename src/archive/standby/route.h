#pragma once

#include "archive/format.h"
#include "catalog/catalog.h"

// Which part of an archive a standby takes next. These functions are pure.
namespace th::archive {

struct Route {
  Span span;
  bool needs_fill = false;    // From that span's base.
  std::uint64_t segment = 0;  // Otherwise the next one of that span. It may lie before the cursor.
};

// Fails while nothing leads on from the cursor, and no later base is whole.
Result<Route> choose_route(const Head& head, const StandbyCursor& cursor);
// The latest whole span, unless its base is no later than this.
std::optional<Span> later_span(const Head& head, Epoch base);
Epoch writer_of(const Head& head, std::uint64_t segment);

}  // namespace th::archive
