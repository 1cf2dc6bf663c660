#include "sim/publications.h"

#include <absl/strings/match.h>

namespace th::sim {

std::string header_of(const HttpResponse& response, std::string_view name) {
  for (const auto& [key, value] : response.headers) {
    if (absl::EqualsIgnoreCase(key, {name.data(), name.size()})) return value;
  }
  return "";
}

bool Publications::on_result(CallNumber call, const HttpResponse& response) {
  const Published result{header_of(response, "tallyhost-call-id"), header_of(response, "tallyhost-artifact"),
                         header_of(response, "content-type"), response.body};
  if (result.id.empty()) verdict_.violate("P3", "the result of call {} has no id", call);
  claim(result.id, call);
  const auto [known, first] = results_.emplace(call, result);
  if (known->second != result) {
    verdict_.violate("P3", "call {} has two results, {} and {}", call, known->second.id, result.id);
  }
  return first;
}

void Publications::on_refusal(CallNumber call, const HttpResponse& response) {
  const std::string id = header_of(response, "tallyhost-call-id");
  if (!id.empty()) claim(id, call);
}

const Publications::Published* Publications::find(CallNumber call) const {
  const auto found = results_.find(call);
  return found == results_.end() ? nullptr : &found->second;
}

void Publications::claim(const std::string& id, CallNumber call) {
  const CallNumber owner = owners_.emplace(id, call).first->second;
  if (owner != call) verdict_.violate("P3", "calls {} and {} share the id {}", owner, call, id);
}

}  // namespace th::sim
