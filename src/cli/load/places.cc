#include "cli/load/places.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <set>

#include "base/contains.h"
#include "cli/descriptors.h"
#include "cli/export/layout.h"
#include "cli/printing.h"
#include "os/disk/local_files.h"
#include "os/store/external_store.h"

namespace th::load {
namespace {

namespace fs = std::filesystem;

struct Found {
  bool checks_exports = true;
  std::vector<std::string> files;                      // Those with the extension of a format that `load` reads.
  std::vector<std::string> others;                     // Without the hidden ones.
  std::map<std::string, std::set<std::string>> in_s3;  // The names in each folder there that has been listed.
  std::map<std::string, std::uint64_t> object_bytes;   // By their paths.
};

std::string folder_of(const std::string& path) { return path.contains('/') ? path.substr(0, path.rfind('/')) : "."; }
std::string name_in(const std::string& path) { return path.substr(path.rfind('/') + 1); }

Result<Bytes> read_whole(const std::string& path) {
  return is_s3(path) ? TH_TRY(open_object_store(folder_of(path)))->get(name_in(path)) : read_local_file(path);
}

// As for Spark and Arrow. A folder such as _day=3 names a column.
bool is_hidden(std::string_view name) {
  return name.starts_with('.') || (name.starts_with('_') && !name.contains('='));
}

bool has_rows(const std::string& name) {
  fs::path lower = absl::AsciiStrToLower(name);
  if (lower.extension() == ".gz" || lower.extension() == ".zst") lower = lower.stem();
  // A rotated log has a number or a date at its end.
  const std::string& text = lower.native();
  const std::string extension = fs::path(text.substr(0, text.find_last_not_of("0123456789.-_:") + 1)).extension();
  return contains(std::array<std::string_view, 6>{".csv", ".tsv", ".json", ".jsonl", ".ndjson", ".parquet"}, extension);
}

std::unexpected<Error> unfinished(const std::string& folder) {
  return fail(Code::conflict, "unfinished_export", "the export in {} is unfinished, so its files lack rows", folder);
}

std::uint64_t size_of(const std::string& path, const Found& found) {
  std::error_code ignored;
  const auto object = found.object_bytes.find(path);
  return object != found.object_bytes.end() ? object->second : is_s3(path) ? 0 : fs::file_size(path, ignored);
}

Result<> check_export(const std::string& folder, const std::vector<std::string>& names, const Found& found) {
  if (std::ranges::any_of(names, exports::is_marker)) return unfinished(folder);
  if (!contains(names, exports::kManifest)) return {};
  for (const exports::Manifest manifest = TH_TRY(read_manifest(folder)); const auto& [name, file] : manifest.files) {
    if (!std::ranges::binary_search(names, name))
      return fail(Code::conflict, "unfinished_export", "the export in {} lacks {}", folder, printable(name));
    if (const std::uint64_t size_bytes = size_of(folder + name, found); size_bytes != file.size_bytes) {
      return fail(
          Code::conflict, "unfinished_export",
          "{0}{1} has {2} bytes, and its export wrote {3}. Copy it again, or if you have edited it, remove {0}{4}",
          folder, printable(name), size_bytes, file.size_bytes, exports::kManifest);
    }
  }
  return {};
}

// Then the search would never end.
bool links_back(const std::string& path) {
  std::error_code ignored;
  if (is_s3(path) || !fs::is_symlink(path, ignored)) return false;
  for (fs::path above = fs::path(path).parent_path(); above.has_relative_path(); above = above.parent_path()) {
    if (fs::equivalent(above, path, ignored)) return true;
  }
  return false;
}

// Like list_folder(). In S3, one listing gives all that lies below the outermost folder.
Result<std::optional<std::vector<std::string>>> names_in(std::string path, bool is_outermost, Found& found) {
  if (!is_s3(path)) return list_folder(path);
  if (path.ends_with('/')) path.pop_back();
  if (is_outermost) {
    for (const ExternalStore::Object& object : TH_TRY(TH_TRY(open_object_store(path))->list_all(""))) {
      const std::string whole = path + "/" + object.name;
      if (whole.find("//", path.size()) != std::string::npos) {
        if (has_rows(name_in(whole)))
          return fail(Code::bad_request, "bad_name", "{} has two slashes in a row; give it a name without them",
                      printable(whole));
        found.others.push_back(whole);
        continue;
      }
      found.object_bytes[whole] = object.size_bytes;
      for (std::string inner = whole; inner != path; inner = folder_of(inner))
        found.in_s3[folder_of(inner)].insert(name_in(inner));
    }
  }
  const auto folder = found.in_s3.extract(path);
  if (!folder) return std::nullopt;
  return std::vector(folder.mapped().begin(), folder.mapped().end());
}

Result<> search(std::string folder, const std::vector<std::string>& names, Found& found) {
  if (!folder.ends_with('/')) folder += '/';
  if (found.checks_exports) TH_TRY(check_export(folder, names, found));
  if (std::ranges::any_of(names, exports::is_marker)) return {};
  for (const std::string& name : names) {
    const std::string path = folder + name;
    if (is_hidden(name) || links_back(path)) continue;
    const auto inner = TH_TRY(names_in(path, /*is_outermost=*/false, found));
    // In S3 one name can be both an object's and a folder's.
    if (!inner || (is_s3(path) && size_of(path, found) > 0))
      (has_rows(name) ? found.files : found.others).push_back(path);
    if (inner) TH_TRY(search(path, *inner, found));
  }
  return {};
}

}  // namespace

Result<exports::Manifest> read_manifest(const std::string& folder) {
  const std::string path = folder + exports::kManifest;
  std::optional<exports::Manifest> manifest = exports::Manifest::parse(TH_TRY(read_whole(path)));
  if (manifest) return *std::move(manifest);
  return fail(Code::conflict, "unfinished_export", "{} is damaged, so the export may lack files", path);
}

Result<bool> has_object(const std::string& path) {
  const auto object = TH_TRY(open_object_store(folder_of(path)))->open(name_in(path));
  if (object) return TH_TRY((*object)->size()) > 0;
  if (object.error().code == Code::not_found) return false;
  return std::unexpected(object.error());
}

Result<bool> is_there(const std::string& path) {
  std::error_code ignored;
  const Result<bool> found = is_s3(path) ? has_object(path) : fs::exists(path, ignored);
  return !found && found.error().reason == kS3Forbids ? false : found;
}

Result<Descriptor> download(const std::string& path) {
  constexpr std::uint64_t kPartBytes = 16_MiB;  // Large enough that S3's delay before each does not count.
  const std::shared_ptr<File> object = TH_TRY(TH_TRY(open_object_store(folder_of(path)))->open(name_in(path)));
  const std::uint64_t size_bytes = TH_TRY(object->size());
  Descriptor file = TH_TRY(make_temporary_file());
  Bytes part;
  for (std::uint64_t offset = 0; offset < size_bytes; offset += part.size()) {
    part.resize(std::min(kPartBytes, size_bytes - offset));
    TH_TRY(object->read(offset, part));
    TH_TRY(write_fully(file, part, "TMPDIR"));
  }
  lseek(file.get(), 0, SEEK_SET);
  return file;
}

Result<std::optional<std::vector<std::string>>> list_folder(const std::string& path) {
  std::error_code ignored;
  if (!is_s3(path) && !fs::is_directory(path, ignored)) return std::nullopt;
  std::vector<std::string> names =
      TH_TRY(is_s3(path) ? TH_TRY(open_object_store(path))->list("") : PosixFiles(path).list(""));
  if (names.empty() && is_s3(path)) return std::nullopt;
  std::ranges::sort(names);
  return names;
}

Result<FolderFiles> files_in(const std::string& folder) {
  const auto names = TH_TRY(list_folder(folder));
  if (!names) return fail(Code::not_found, "no_folder", "there is no folder {}", folder);
  Found found{.checks_exports = false};
  TH_TRY(search(folder, *names, found));
  return FolderFiles{std::move(found.files), std::move(found.others)};
}

Result<std::vector<std::string>> expand_folders(std::span<const std::string> paths) {
  Found found;
  for (const std::string& path : paths) {
    if (exports::is_marker(path)) return unfinished(folder_of(path));
    const auto names = path == "-" ? std::nullopt : TH_TRY(names_in(path, /*is_outermost=*/true, found));
    const std::size_t before = found.files.size();
    if (names && is_s3(path) && has_rows(name_in(path)) && TH_TRY(is_there(path))) found.files.push_back(path);
    if (names) TH_TRY(search(path, *names, found));
    if (names && found.files.size() == before)
      return fail(Code::not_found, "no_files", "{} has no file of CSV, TSV, JSON or Parquet, by their names", path);
    if (!names && (paths.size() == 1 || name_in(path) != exports::kManifest)) found.files.push_back(path);
  }
  if (!found.others.empty()) {
    fmt::print(stderr, "Files that are left out for their extensions: {}, such as {}\n", found.others.size(),
               printable(found.others.front()));
  }
  return std::move(found.files);
}

}  // namespace th::load
