#pragma once

// An argument such as 23:59:59.9999999 is no Time, which counts microseconds. Rounding it up keeps `ts >= t` and
// `ts < t` exact, and no other use. So the handler runs with it rounded down too, and the two decisions show the use.

#include "tallyhost/abi/codec.h"
#include "tallyhost/plan.h"

namespace tallyhost::detail {

// Whether `up` is right for the `count` times that were rounded: it is the same answer, or the same plan but for at
// least one bound of >= or < for each time.
inline bool survives_rounding(const Decision& up, const Decision& down, std::size_t count) {
  if (up.index() != down.index()) return false;
  if (const auto* response = std::get_if<Response>(&up)) {
    return abi::encode(*response) == abi::encode(std::get<Response>(down));
  }
  const auto& higher = std::get<Plan>(up).filter().conditions;
  const auto& lower = std::get<Plan>(down).filter().conditions;
  if (higher.size() != lower.size() || std::get<Plan>(up).selected_keys() != std::get<Plan>(down).selected_keys()) {
    return false;
  }
  std::size_t bounds = 0;
  for (std::size_t i = 0; i < higher.size(); ++i) {
    const abi::Filter& condition = higher[i].second;
    abi::Filter raised = lower[i].second;
    if (condition.values == raised.values && condition.compare == raised.compare) continue;
    auto* const values = std::get_if<std::vector<std::int64_t>>(&raised.values);
    const bool half_open = condition.compare == abi::Compare::ge || condition.compare == abi::Compare::lt;
    if (!half_open || values == nullptr || values->size() != 1 || values->front() == INT64_MAX) return false;
    ++values->front();
    if (abi::encode(condition) != abi::encode(raised)) return false;
    ++bounds;
  }
  return bounds >= count;
}

}  // namespace tallyhost::detail
