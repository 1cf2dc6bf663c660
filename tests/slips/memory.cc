// Reads through null pointers and fills the stack. `how` picks the way, and `n` the offset or the depth.

#include <tallyhost/service.h>

using namespace tallyhost;

namespace {

volatile std::size_t zero = 0;

template <std::size_t Bytes>
[[gnu::noinline]] std::int64_t fill_stack(std::size_t depth) {
  volatile char frame[Bytes];
  for (std::size_t i = 0; i < Bytes; ++i) frame[i + zero] = 1;
  return (depth > 1 ? fill_stack<Bytes>(depth - 1) : 0) + frame[zero];
}

}  // namespace

struct Memory {
  struct Args {
    std::string how;
    std::int64_t n = 0;
    TH_FIELDS(how, n)
  };

  static Response handle(const Request& /*request*/, const Args& args) {
    const auto n = exact_cast<std::size_t>(args.n);
    Map<std::string, std::int64_t> rates;
    rates["EUR"] = 108;
    if (args.how == "read") return json(rates.find(args.how)[n]);
    if (args.how == "first") return json(*rates.find(args.how));
    if (args.how == "write") const_cast<std::int64_t*>(rates.find(args.how))[n] = 1;
    if (args.how == "copy")
      return json(std::string(reinterpret_cast<const char*>(rates.find(args.how) + n), 99 + zero));
    if (args.how == "import") host::log(reinterpret_cast<const char*>(rates.find(args.how) + n), 8);
    if (args.how == "frames") return json(fill_stack<1000>(n));
    if (args.how == "frame") return json(n <= 60 ? fill_stack<60'000>(1) : fill_stack<300'000>(1));
    return json(*rates.find("EUR"));
  }
};
TH_ROUTE("POST /memory", Memory);
