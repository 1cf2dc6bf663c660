#include "cli/export/destination.h"

#include <filesystem>

#include "base/contains.h"
#include "cli/export/file_writers.h"
#include "os/net/secret.h"
#include "os/store/external_store.h"

namespace th::exports {
namespace {

constexpr std::size_t kIdDigits = 8;
// It is no JSON or Parquet, and in CSV its quote never ends.
constexpr std::string_view kMarkerText =
    "\"This export is unfinished, so its files lack rows.\nIt is running or has failed.\n";

// The root of a file system has this folder from the start.
Result<std::vector<std::string>> entries_of(ObjectStore& store) {
  std::vector<std::string> names = TH_TRY(store.list(""));
  std::erase(names, "lost+found");
  return names;
}

}  // namespace

Destination::Destination(std::string place, const Schema& schema, FileFormat format)
    : place_(std::move(place)), schema_(schema), format_(format), id_(make_secret().substr(0, kIdDigits)) {}

Result<> Destination::open() {
  std::error_code ignored;  // create() names the cause.
  const bool is_local = !place_.contains("://");
  const std::filesystem::path folder = (std::filesystem::absolute(place_, ignored) / "").parent_path();
  if (is_local) std::filesystem::create_directories(folder.parent_path(), ignored);
  store_ = TH_TRY(open_object_store(is_local ? folder.string() : place_));
  TH_TRY(store_->create());
  const std::vector<std::string> names = TH_TRY(entries_of(*store_));
  if (names.empty()) return store_->put(marker_name(format_), kMarkerText);
  return fail(Code::conflict, "not_empty", "{} {}; empty it, or name a new folder", place_,
              std::ranges::any_of(names, is_marker) ? "holds an unfinished export" : "is not empty");
}

Result<std::vector<std::string>> Destination::write(std::span<const PackedRows> parts) {
  std::vector<std::string> names;
  const auto take = [&](std::string_view content, std::uint64_t rows) {
    std::unique_lock lock(mutex_);
    const std::string& name = names.emplace_back(file_name(id_, ++last_number_, format_));
    files_[name] = {rows, content.size()};
    lock.unlock();
    return store_->put(name, content);
  };
  TH_TRY(format_ == FileFormat::parquet ? write_parquet(schema_, parts, take)
                                        : write_text(schema_, format_, parts, take));
  return names;
}

Result<> Destination::remove(std::span<const std::string> names) {
  for (const std::string& name : names) {
    TH_TRY(store_->remove(name));
    const std::scoped_lock lock(mutex_);
    files_.erase(name);
  }
  return {};
}

Result<Manifest> Destination::finish(Selection selection) {
  if (files_.empty()) std::ignore = TH_TRY(write({}));  // So that a reader finds the columns.
  std::vector<std::string> found = TH_TRY(entries_of(*store_));
  std::erase(found, marker_name(format_));
  if (!std::ranges::equal(found, files_, {}, {}, [](const auto& file) { return file.first; }))
    return fail(Code::conflict, "not_empty", "something else has changed {} meanwhile, so it stays unfinished", place_);
  Manifest manifest{std::move(selection), files_};
  TH_TRY(store_->put(kManifest, manifest.text(schema_)));
  TH_TRY(store_->remove(marker_name(format_)));
  return manifest;
}

}  // namespace th::exports
