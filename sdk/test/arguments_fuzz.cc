// Input: a query string, a newline and a body. Whatever is accepted must survive the trip to a partition function.

#include "base/check.h"
#include "fake_host.h"

namespace tallyhost {

struct Inner {
  Decimal<3> d;
  std::optional<double> f;
  TH_FIELDS(d, f)
};

struct Fuzzed {
  Int<-5, 5> i = 0;
  Keys<std::string, 4> k;
  std::optional<Time> t;
  std::optional<Instant> at;
  std::optional<std::vector<std::int64_t>> n;
  std::optional<std::vector<Inner>> v;
  std::optional<Slug> s;
  TH_FIELDS(i, k, t, at, n, v, s)
};

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::string_view input(reinterpret_cast<const char*>(data), size);
  const std::string query(detail::take_until(input, '\n'));
  Fuzzed args;
  if (const auto wrong = detail::read_arguments({"POST", "/", query, std::string(input)}, "/", args)) {
    bad_request(wrong->sentence());
    return 0;
  }
  std::string sent;
  detail::put_sortable<Fuzzed>(sent, args);
  std::string again;
  detail::put_sortable<Fuzzed>(again, detail::from_sortable<Fuzzed>(sent));
  TH_CHECK(sent == again);
  return 0;
}

}  // namespace tallyhost
