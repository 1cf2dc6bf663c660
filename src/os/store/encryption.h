#pragma once

#include <filesystem>
#include <optional>

#include "base/hash.h"
#include "env/object_store.h"

namespace th {

// What a backup or an archive is encrypted with.
struct StoreKey {
  std::optional<Digest> secret;  // Nothing for plain objects.
  std::string_view option;       // How its user gives one, for messages.
};

// An empty path gives no secret.
Result<StoreKey> read_store_key(const std::filesystem::path& path, std::string_view option);

// Encrypts and authenticates each object with its name, as docs/internals/formats/archive.md describes. A reader begins
// with an object that is in no folder, and that one fails with Code::bad_request if the key is wrong, missing or not
// needed. Any that has been changed fails with Code::corrupt.
std::shared_ptr<ObjectStore> with_key(std::shared_ptr<ObjectStore> store, const StoreKey& key);

}  // namespace th
