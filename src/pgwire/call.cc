#include "pgwire/call.h"

#include "base/codec.h"

namespace th::pgwire {

Bytes Reply::into_body() && {
  const Bytes encoded = encode(description);
  put(messages += encoded, static_cast<std::uint32_t>(encoded.size()));
  return std::move(messages);
}

Result<Reply> Reply::from_body(Bytes body) {
  const auto take_end = [&body](std::size_t size_bytes) {
    Bytes end = body.substr(body.size() - std::min(size_bytes, body.size()));
    body.resize(body.size() - end.size());
    return end;
  };
  const Bytes size = take_end(sizeof(std::uint32_t));
  Description description = TH_TRY(decode<Description>(take_end(Reader(size).number<std::uint32_t>())));
  return Reply{std::move(description), std::move(body)};
}

}  // namespace th::pgwire
