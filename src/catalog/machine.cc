#include "catalog/machine.h"

#include "base/stored.h"

namespace th {
namespace {

struct CatalogFile {
  std::uint32_t format = kCatalogFormat;
  Catalog catalog;
};

}  // namespace

Result<Catalog> decode_catalog_file(std::string_view bytes) {
  return TH_TRY(decode_versioned<CatalogFile>(bytes, "the catalog")).catalog;
}

CatalogMachine::CatalogMachine(Env& env, std::string folder)
    : disk_(env.disk), folder_(std::move(folder)), file_serial_(env.loop.random()) {}

Result<> CatalogMachine::restore(const Checkpoint& checkpoint) {
  CatalogFile stored;
  for (const CheckpointFile& file : checkpoint.files) {
    const Bytes bytes = TH_TRY(read_file(disk_, folder_ + "/" + file.name));
    if (checksum(bytes) != file.sum) return fail(Code::corrupt, "checksum", "{}/{} is damaged", folder_, file.name);
    stored.catalog = TH_TRY(decode_catalog_file(bytes));
  }
  const std::lock_guard lock(mutex_);
  history_.reset(std::move(stored.catalog));
  applied_ = checkpoint.index;
  return {};
}

// Only this and restore() change the history, so it is read without the lock, for which the loop would wait.
Result<std::vector<Bytes>> CatalogMachine::apply(std::span<const Command> commands) {
  std::vector<std::string_view> encoded;
  std::ranges::transform(commands, std::back_inserter(encoded), &Command::bytes);
  CatalogHistory next = history_;
  std::vector<Bytes> outcomes;
  for (const Result<>& outcome : next.apply_all(encoded)) outcomes.push_back(encode(outcome));
  if (outcomes.size() < commands.size())
    return fail(Code::failed, kNewerFormat, "catalog entry {} is of a newer release", commands[outcomes.size()].index);
  const std::lock_guard lock(mutex_);
  std::swap(history_, next);
  if (!commands.empty()) applied_ = commands.back().index;
  return outcomes;
}

Fn<Result<Checkpoint>()> CatalogMachine::freeze(Purpose /*purpose*/) {
  const std::lock_guard lock(mutex_);
  return [&disk = disk_, folder = folder_, name = fmt::format("catalog-{:016x}", ++file_serial_), index = applied_,
          catalog = history_.catalog()]() -> Result<Checkpoint> {
    const Bytes bytes = encode(CatalogFile{.catalog = *catalog});
    TH_TRY(disk.make_folder(folder));
    TH_TRY(write_file(disk, folder + "/" + name, bytes));
    return Checkpoint{.index = index, .files = {{name, bytes.size(), checksum(bytes)}}};
  };
}

std::shared_ptr<const Catalog> CatalogMachine::catalog() const {
  const std::lock_guard lock(mutex_);
  return history_.catalog();
}

std::pair<LogIndex, std::shared_ptr<const Catalog>> CatalogMachine::applied() const {
  const std::lock_guard lock(mutex_);
  return {applied_, history_.catalog()};
}

CatalogUpdate CatalogMachine::since(std::uint64_t version) const {
  const std::lock_guard lock(mutex_);
  return history_.since(version);
}

}  // namespace th
