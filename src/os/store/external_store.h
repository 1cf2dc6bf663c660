#pragma once

#include "env/object_store.h"

namespace th {

// A folder or a prefix in S3, which may also hold the files of other programs.
class ExternalStore : public ObjectStore {
 public:
  struct Object {
    std::string name;
    std::uint64_t size_bytes = 0;
  };

  // Makes a new or empty place this caller's, by starting `folder` in it. Of several callers only one succeeds, and
  // the others get Code::conflict.
  virtual Result<> claim(const std::string& folder) = 0;
  // Every object at any depth under `folder`, with its whole name, sorted.
  virtual Result<std::vector<Object>> list_all(const std::string& folder) = 0;
  // For reading an object in parts.
  virtual Result<std::shared_ptr<File>> open(const std::string& name) = 0;
};

// The reason of a 403.
inline constexpr const char* kS3Forbids = "s3_forbids";

inline bool is_s3(std::string_view place) { return place.starts_with("s3://"); }

// The store at a path or at s3://BUCKET/PREFIX. It touches nothing yet. Once S3 has answered, a request that fails is
// repeated for as long as `patience`.
Result<std::shared_ptr<ExternalStore>> open_object_store(const std::string& place, Duration patience = 60s);

}  // namespace th
