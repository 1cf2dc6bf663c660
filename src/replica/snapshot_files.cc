#include "replica/snapshot_files.h"

#include <xxhash.h>

namespace th::replica {

bool is_plain_name(std::string_view name) {
  return !name.empty() && name != "." && name != ".." && !name.contains('/') && !name.contains('\0');
}

Result<> verify(const File& file, const CheckpointFile& described) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(), &XXH3_freeState);
  XXH3_64bits_reset(state.get());
  Bytes chunk;
  for (std::uint64_t offset = 0; offset < described.size_bytes; offset += chunk.size()) {
    chunk.resize(std::min(described.size_bytes - offset, 1_MiB));
    TH_TRY(file.read(offset, chunk));
    XXH3_64bits_update(state.get(), chunk.data(), chunk.size());
  }
  if (TH_TRY(file.size()) != described.size_bytes || XXH3_64bits_digest(state.get()) != described.sum) {
    return fail(Code::corrupt, "checksum", "{} has the wrong checksum", described.name);
  }
  return {};
}

}  // namespace th::replica
