#include "base/check.h"
#include "os/http/request_parser.h"

// Whatever the bytes, and however they are cut, the parser keeps its limits.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0) return 0;
  static const th::Limits limits{.body_bytes = 512, .header_bytes = 256};
  const std::size_t step = data[0] + 1;
  const std::string_view all(reinterpret_cast<const char*>(data) + 1, size - 1);
  th::RequestParser parser(limits);
  std::size_t used = 0;
  for (std::size_t arrived = 0; arrived < all.size() && !parser.done();) {
    arrived = std::min(all.size(), arrived + step);
    const auto fed = parser.feed(all.substr(used, arrived - used));
    if (!fed) break;
    used += *fed;
    TH_CHECK(used <= arrived && parser.request().body.size() <= limits.body_bytes);
  }
  return 0;
}
