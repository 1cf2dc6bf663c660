#pragma once

#include "env/files.h"

namespace th {

// Whole objects under names like "logs/7/12": where a backup or an archive lies. Calls block, perhaps for good, and are
// safe from any thread.
class ObjectStore {
 public:
  static constexpr unsigned kReadsAtOnce = 16;  // With 20 ms a request, 800 small objects a second.

  virtual ~ObjectStore() = default;

  virtual bool is_encrypted() const { return false; }
  // Grows while calls send or receive, if the store can tell. It never blocks.
  virtual std::uint64_t moved_bytes() const { return 0; }

  // Makes the place itself, if it is missing. No other call does, so a mount that has gone is an error.
  virtual Result<> create() { return {}; }
  // Code::not_found if there is none.
  virtual Result<Bytes> get(const std::string& name) = 0;
  // Gives a function that gets the next of these, once for each, and that the store must outlive. It may read the
  // beginnings of kReadsAtOnce ahead.
  virtual Fn<Result<Bytes>()> get_in_order(std::vector<std::string> names);
  // Atomic and durable. One writer a name at a time.
  virtual Result<> put(const std::string& name, std::string_view bytes) = 0;
  // A put to a name that is used again. False if a try that failed may yet be carried out, and undo a later put.
  virtual Result<bool> replace(const std::string& name, std::string_view bytes) {
    TH_TRY(put(name, bytes));
    return true;
  }
  // The parts that follow `folder` in names, sorted, each once: "7" for "logs".
  virtual Result<std::vector<std::string>> list(const std::string& folder) = 0;
  // Removes an object, or all under a folder, durably. A missing one is a success.
  virtual Result<> remove(const std::string& name) = 0;
  // Removes what failed puts have left under a folder, which list() does not show. `is_old` chooses among the parts
  // that follow `folder` in their names.
  using Choice = std::function<bool(const std::string&)>;
  virtual Result<> remove_unfinished(const std::string& folder, const Choice& is_old) = 0;
  // Where the store keeps what was removed or replaced, as a versioned bucket does.
  virtual Result<> remove_old_versions() { return {}; }
};

// "logs/7" for "logs/7/12".
std::string folder_of(const std::string& name);

// Gives the store at a place that an operator has named. It does not block.
using StoreOpener = std::function<Result<std::shared_ptr<ObjectStore>>(const std::string& place)>;

// Objects as the files of a file system, which outlives it.
class FolderStore : public ObjectStore {
 public:
  explicit FolderStore(FileSystem& files) : files_(files) {}

  Result<Bytes> get(const std::string& name) override { return read_file(files_, name); }
  Result<> put(const std::string& name, std::string_view bytes) override;
  Result<std::vector<std::string>> list(const std::string& folder) override;
  Result<> remove(const std::string& name) override;
  Result<> remove_unfinished(const std::string& folder, const Choice& is_old) override;

 private:
  FileSystem& files_;
};

}  // namespace th
