#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace th {

// SHA-256: names what users could try to collide.
using Digest = std::array<std::uint8_t, 32>;
Digest sha256(std::string_view bytes);

// XXH3: finds damage and spreads keys. The same on every machine and in every release.
std::uint64_t checksum(std::string_view bytes, std::uint64_t seed = 0);

std::string to_hex(std::span<const std::uint8_t> bytes);
// False unless `hex` spells exactly out.size() bytes.
bool from_hex(std::string_view hex, std::span<std::uint8_t> out);

}  // namespace th
