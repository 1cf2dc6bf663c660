#pragma once

#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "base/types.h"
#include "tallyhost/abi/partial.h"

// What hosts and a coordinator say about partials. Views point into the message. A tally is named by its position.
namespace th::disclosure {

// What a host still holds back of one spanning tally. It has told every key with a value above `next`.
struct Rest {
  std::uint32_t tally = 0;
  std::uint64_t keys = 0;
  abi::Wide next;  // The highest value among them, if there are any.
  std::uint64_t bytes_per_key = 0;
};

// A host's first reply holds every tally. An answer to a question holds those asked about, in that order.
struct Reply {
  std::string_view partial;
  std::vector<Rest> rests;
};

// Asks for more of one tally: some keys by name, and all above a threshold or the best of them if those are too many.
struct Ask {
  std::uint32_t tally = 0;
  abi::Wide told_above;  // The last Rest::next.
  abi::Wide threshold;
  std::uint64_t most_keys = 0;
  std::string_view named;  // A partial with one tally, of keys alone.
};

// Asks for every key of these tallies, told or not, that hashes to one slice.
struct Slice {
  std::vector<std::uint32_t> tallies;
  std::uint32_t index = 0;
  std::uint32_t count = 1;
};

using Question = std::variant<std::vector<Ask>, Slice>;

}  // namespace th::disclosure
