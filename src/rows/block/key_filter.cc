#include "rows/block/key_filter.h"

#include <array>
#include <cstring>
#include <vector>

#include "base/hash.h"

namespace th::rows::key_filter {
namespace {

constexpr std::size_t kWords = 7;
constexpr std::size_t kKeysALine = 28;

struct Line {
  std::array<std::uint64_t, kWords> words{};
  std::uint64_t sum = 0;

  std::uint64_t expected_sum(std::uint32_t number) const {
    return checksum({reinterpret_cast<const char*>(words.data()), sizeof words}, number);
  }
};
static_assert(sizeof(Line) == kLineBytes);

Line load(const char* bytes) {
  Line line;
  std::memcpy(&line, bytes, sizeof line);
  return line;
}

// A key sets one bit in each word.
std::uint64_t bit_of(std::uint64_t hash, std::size_t word) { return std::uint64_t{1} << ((hash >> (6 * word)) % 64); }

}  // namespace

std::uint32_t append(std::span<const std::uint64_t> hashes, Bytes& out) {
  const auto count = static_cast<std::uint32_t>(hashes.size() / kKeysALine + 1);
  std::vector<Line> lines(count);
  for (const std::uint64_t hash : hashes) {
    Line& line = lines[line_of(hash, count)];
    for (std::size_t word = 0; word < kWords; ++word) line.words[word] |= bit_of(hash, word);
  }
  for (std::uint32_t number = 0; number < count; ++number) lines[number].sum = lines[number].expected_sum(number);
  out.append(reinterpret_cast<const char*>(lines.data()), lines.size() * kLineBytes);
  return count;
}

bool intact(std::string_view lines, std::uint32_t first) {
  for (std::uint32_t at = 0; at < lines.size() / kLineBytes; ++at) {
    const Line line = load(&lines[at * kLineBytes]);
    if (line.sum != line.expected_sum(first + at)) return false;
  }
  return true;
}

bool may_hold(const char* line, std::uint64_t hash) {
  const Line loaded = load(line);
  std::uint64_t missing = 0;
  for (std::size_t word = 0; word < kWords; ++word) missing |= bit_of(hash, word) & ~loaded.words[word];
  return missing == 0;
}

}  // namespace th::rows::key_filter
