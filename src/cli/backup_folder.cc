#include "cli/backup_folder.h"

#include <atomic>
#include <future>
#include <thread>

#include "base/codec.h"

namespace th::backup {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::uint32_t kFormat = 7;
constexpr const char* kIndexPath = "index";
// As many snapshots as a node lends to backups at a time.
constexpr std::size_t kThreads = 4;
constexpr Duration kPatience = 60s;
// A group that never gets to its end must not hold the command for ever.
constexpr unsigned kMostFreshStarts = 100;

}  // namespace

std::uint64_t Index::size_bytes() const {
  std::uint64_t total = 0;
  for (const Checkpoint& group : groups) {
    for (const CheckpointFile& file : group.files) total += file.size_bytes;
  }
  return total;
}

Result<Index> read_index(FileSystem& folder) {
  const Result<Bytes> bytes = read_sealed(folder, kIndexPath, kFormat);
  if (!bytes && bytes.error().code == Code::not_found) {
    return fail(Code::bad_request, "unfinished", "it has no index, so it is unfinished or is not a backup");
  }
  Index index = TH_TRY(decode<Index>(TH_TRY(bytes)));
  if (index.groups.size() == kFirstPartitionGroup + index.catalog.partitions) return index;
  return fail(Code::corrupt, "bad_index", "its index is damaged");
}

bool is_before_format_4(FileSystem& folder) { return read_sealed(folder, kIndexPath, 3).has_value(); }

Result<> write_index(FileSystem& folder, const Index& index) {
  return write_sealed(folder, kIndexPath, kFormat, encode(index));
}

std::string group_folder(GroupId group) { return fmt::format("groups/{}", group); }

std::string artifact_path(const Digest& artifact) { return fmt::format("artifacts/{}.wasm", to_hex(artifact)); }

Result<> for_each_group(const ClientOptions& options, GroupId first, GroupId end,
                        const std::function<Result<>(Client&, GroupId)>& work) {
  std::atomic<std::uint32_t> next = first.value;
  const auto take_groups = [&](std::size_t thread) -> Result<> {
    Client client = TH_TRY(Client::open(options, thread));
    for (GroupId group(next++); group < end; group = GroupId(next++)) {
      if (Result<> done = work(client, group); !done) {
        next = end.value;
        return done;
      }
    }
    return {};
  };
  std::vector<std::future<Result<>>> threads;
  for (std::size_t thread = 0; thread < kThreads; ++thread) {
    threads.push_back(std::async(std::launch::async, take_groups, thread));
  }
  for (auto& thread : threads) TH_TRY(thread.get());
  return {};
}

Result<> persist(const std::function<Result<>()>& attempt, bool* advanced) {
  Result<> outcome = attempt();
  auto give_up = Clock::now() + kPatience;
  unsigned fresh_starts = 0;
  for (Duration pause = 20ms; !outcome && outcome.error().retryable(); pause = std::min<Duration>(pause * 2, 1s)) {
    if (advanced != nullptr && std::exchange(*advanced, false) && ++fresh_starts <= kMostFreshStarts)
      give_up = Clock::now() + kPatience;
    if (Clock::now() >= give_up) break;
    std::this_thread::sleep_for(pause);
    outcome = attempt();
  }
  return outcome;
}

}  // namespace th::backup
