#pragma once

#include <variant>

#include "base/hash.h"
#include "wire/bus.h"

// A blob is a .wasm or its native code, named by its SHA-256.
namespace th::deploy {

struct Fetch {
  static constexpr MessageKind kKind{500, Lane::bulk};
  using Reply = Bytes;
  Digest blob{};
};

// Answered once the blobs are durable.
struct Keep {
  static constexpr MessageKind kKind{501, Lane::bulk};
  using Reply = std::monostate;
  std::vector<std::string_view> blobs;
};

// Asks for native code in the asker's format, in place of the one that the catalog lists.
struct Remake {
  static constexpr MessageKind kKind{509, Lane::bulk};
  using Reply = Bytes;
  Digest native{};
  std::uint32_t format = 0;
  std::optional<Digest> module;  // As in Warm.
};

// Answered once the program is loaded. By then the node can pass it on.
struct Warm {
  static constexpr MessageKind kKind{502, Lane::calls};
  struct Reply {
    bool preparing = false;  // It is still doing ahead what calls will need of the program. Ask again.
  };
  Digest native{};
  NodeId source;
  std::optional<Digest> replaces;
  std::optional<Digest> module;  // Its .wasm, which no catalog lists yet. A node of another release compiles that.
};

}  // namespace th::deploy
