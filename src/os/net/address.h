#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

namespace th {

struct Address {
  std::string host;  // A name or an IP address, without brackets.
  std::uint16_t port = 0;
};

// Reads "host:port" or "[v6]:port".
Result<Address> parse_address(std::string_view text);
std::string to_string(const Address& address);
bool is_loopback(const Address& address);
// Whether the host is 0.0.0.0 or ::, which can be listened on but not dialled.
bool is_wildcard(const Address& address);

struct Url {
  bool tls = false;
  Address address;
};

// Reads "http[s]://host[:port][/]".
Result<Url> parse_url(std::string_view text);

}  // namespace th
