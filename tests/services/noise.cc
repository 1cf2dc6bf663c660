// Answers with as many bytes as it is asked for, which do not compress, so that its stored results fill disks.

#include <tallyhost/service.h>

using namespace tallyhost;

struct Noise {
  struct Args {
    std::int64_t seed = 0;
    std::int64_t size = 0;
    TH_FIELDS(seed, size)
  };

  static Response handle(const Request& /*request*/, const Args& args) {
    std::string body(exact_cast<std::size_t>(args.size), '\0');
    auto state = static_cast<std::uint64_t>(args.seed);
    for (char& byte : body) {
      state = state * 6364136223846793005U + 1442695040888963407U;  // Knuth's generator for MMIX.
      byte = static_cast<char>(state >> 56);
    }
    return {200, "application/octet-stream", std::move(body)};
  }
};
TH_ROUTE("POST /noise", Noise);
