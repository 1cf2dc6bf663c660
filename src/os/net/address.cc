#include "os/net/address.h"

#include <arpa/inet.h>

#include <charconv>

namespace th {

Result<Address> parse_address(std::string_view text) {
  const auto bad = [text] { return fail(Code::bad_request, "address", "'{}' is not of the form host:port", text); };
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return bad();
  std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  if (host.empty() || host.find_first_of(bracketed ? "[]/@ " : "[]/@ :") != std::string_view::npos) return bad();

  Address address{.host = std::string(host)};
  const char* const end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data() + colon + 1, end, address.port);
  if (error != std::errc() || stop != end) return bad();
  return address;
}

std::string to_string(const Address& address) {
  if (address.host.contains(':')) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

bool is_loopback(const Address& address) {
  in_addr v4{};
  if (inet_pton(AF_INET, address.host.c_str(), &v4) == 1) return ntohl(v4.s_addr) >> 24 == IN_LOOPBACKNET;
  return address.host == "localhost" || address.host == "::1";
}

bool is_wildcard(const Address& address) { return address.host == "0.0.0.0" || address.host == "::"; }

Result<Url> parse_url(std::string_view text) {
  const auto bad = [text] {
    return fail(Code::bad_request, "url", "'{}' is not of the form http[s]://host:port", text);
  };
  const bool tls = text.starts_with("https://");
  if (!tls && !text.starts_with("http://")) return bad();
  std::string authority(text.substr(text.find("//") + 2));
  if (authority.ends_with('/')) authority.pop_back();
  if (authority.ends_with(']') || !authority.contains(':')) authority += tls ? ":443" : ":80";
  auto address = parse_address(authority);
  if (!address) return bad();
  return Url{tls, *std::move(address)};
}

}  // namespace th
