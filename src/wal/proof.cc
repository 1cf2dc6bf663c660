#include "wal/proof.h"

#include "wal/format.h"

namespace th::wal {
namespace {

constexpr const char* kPath = "log-proof";

struct Stored {
  std::uint64_t version = kFormatVersion;
  LogEnd end;
  // The run that stored this. It may have synced its first segment and died before it could advance the proof.
  std::uint64_t writer = 0;
  std::uint64_t sum = 0;
};

}  // namespace

Result<Proof> Proof::open(FileSystem& boot_memory, std::uint64_t run) {
  auto file = boot_memory.open(kPath, FileSystem::Mode::update);
  if (!file && file.error().code == Code::not_found) file = boot_memory.open(kPath, FileSystem::Mode::create);
  return Proof(TH_TRY(std::move(file)), run);
}

bool Proof::vouches_for(const LogEnd& end) const {
  Bytes bytes(sizeof(Stored), '\0');
  if (!file_->read(0, bytes)) return false;
  const auto stored = sealed_header_at<Stored>(bytes, 0);
  return stored && stored->version == kFormatVersion && (end.run == stored->end.run || end.run == stored->writer) &&
         end.position >= stored->end.position;
}

Result<> Proof::advance(const LogEnd& end) {
  return file_->write(0, bytes_of(sealed(Stored{.end = end, .writer = run_})));
}

}  // namespace th::wal
