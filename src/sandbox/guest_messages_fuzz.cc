// Whatever a guest outputs as its manifest or decision is refused or fit for use.

#include "sandbox/guest_messages.h"

#include "base/check.h"
#include "base/codec.h"
#include "sandbox/guest_log.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  if (const auto manifest = th::read_manifest(bytes)) TH_CHECK(th::read_manifest(th::encode(*manifest)).has_value());

  static const th::abi::Manifest two_inputs{.stages = {{.inputs = {{}, {}}}}};
  if (const auto decision = th::read_decision(bytes, two_inputs)) {
    std::visit(
        th::Overloaded{[](const th::abi::Plan& plan) { TH_CHECK(plan.stage == 0 && plan.filters.size() == 2); },
                       [](const th::abi::Response& response) { TH_CHECK(!response.content_type.contains('\n')); }},
        *decision);
  }

  const std::string text = th::printable_guest_text(bytes.substr(0, 900));
  TH_CHECK(!text.contains('\n') && th::printable_guest_text(text) == text);
  return 0;
}
