#include "cli/backup_folder.h"

#include <atomic>
#include <future>
#include <thread>

#include "archive/image.h"
#include "base/codec.h"
#include "env/sealed.h"

namespace th::backup {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::uint32_t kFormat = 8;
constexpr const char* kIndexPath = "index";
constexpr Duration kPatience = 60s;
// A group that never gets to its end must not hold the command for ever.
constexpr unsigned kMostFreshStarts = 100;

Result<Bytes> read_index_up_to(ObjectStore& folder, std::uint32_t format) {
  return unwrap_sealed(TH_TRY(folder.get(kIndexPath)), kIndexPath, format);
}

}  // namespace

archive::Image Index::image() const {
  // An earlier release cut its backups into other steps, so a restore that it began must not be taken up.
  return {cut ? id : id + "-8", time_us, catalog, "groups", groups, segments, cut, began};
}

Result<Index> read_index(ObjectStore& folder) {
  const Result<Bytes> bytes = read_index_up_to(folder, kFormat);
  if (!bytes && bytes.error().code == Code::not_found) {
    return fail(Code::bad_request, "unfinished", "it has no index, so it is unfinished or is not a backup");
  }
  Index index = TH_TRY(decode<Index>(TH_TRY(bytes)));
  if (index.groups.size() == kFirstPartitionGroup + index.catalog.partitions) return index;
  return fail(Code::corrupt, "bad_index", "its index is damaged");
}

bool is_before_format_4(ObjectStore& folder) { return read_index_up_to(folder, 3).has_value(); }

Result<> write_index(ObjectStore& folder, const Index& index) {
  return folder.put(kIndexPath, wrap_sealed(kFormat, encode(index)));
}

std::string group_folder(GroupId group) { return fmt::format("groups/{}", group); }

Result<> on_threads(const ClientOptions& options, const std::function<Result<>(Client&, unsigned)>& work) {
  const auto run = [&](unsigned thread) -> Result<> {
    Client client = TH_TRY(Client::open(options, thread));
    return work(client, thread);
  };
  std::vector<std::future<Result<>>> threads;
  for (unsigned thread = 0; thread < kThreads; ++thread) threads.push_back(std::async(std::launch::async, run, thread));
  for (auto& thread : threads) TH_TRY(thread.get());
  return {};
}

Result<> for_each_group(const ClientOptions& options, GroupId first, GroupId end,
                        const std::function<Result<>(Client&, GroupId)>& work) {
  std::atomic<std::uint32_t> next = first.value;
  return on_threads(options, [&](Client& client, unsigned /*thread*/) -> Result<> {
    for (GroupId group(next++); group < end; group = GroupId(next++)) {
      if (Result<> done = work(client, group); !done) {
        next = end.value;
        return done;
      }
    }
    return {};
  });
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
