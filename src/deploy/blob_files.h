#pragma once

#include <mutex>
#include <set>
#include <vector>

#include "base/hash.h"
#include "env/files.h"

namespace th::deploy {

// The folder artifacts/: one file a blob, named by the SHA-256 of its content. Calls block; safe from any thread.
class BlobFiles {
 public:
  explicit BlobFiles(FileSystem& disk) : disk_(disk) {}

  // Code::corrupt unless the content matches its name.
  Result<Bytes> read(const Digest& hash);
  // Durable on success. Repairs a damaged copy.
  Result<> write(std::string_view blob);

  struct Listed {
    Digest hash;
    bool written = false;  // Since the last list().
  };
  // Also removes what an interrupted write left.
  Result<std::vector<Listed>> list();
  // Spares a blob that was written since the last list(), as a deploy is counting on it.
  Result<> remove(const Digest& hash);

 private:
  FileSystem& disk_;
  std::mutex changing_;
  std::set<Digest> written_;
};

}  // namespace th::deploy
