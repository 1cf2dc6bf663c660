#include "cli/resharding.h"

#include <future>

#include "cli/backup_folder.h"
#include "os/disk/scratch_files.h"

namespace th {
namespace {

namespace fs = std::filesystem;

Env with_disk(const Env& env, FileSystem& disk) {
  return {env.self, env.limits,      env.loop,       env.executor, env.network,
          disk,     env.boot_memory, env.key_values, env.compiler, env.metrics};
}

}  // namespace

Resharding::Resharding(ObjectStore& store, const archive::Image& image, std::unique_ptr<FileSystem> files)
    : store_(store),
      results_(image),
      files_(std::move(files)),
      env_(with_disk(world_.boot(NodeId(1)), *files_)),
      old_(env_, image.catalog.partitions) {
  results_.groups.resize(kFirstPartitionGroup);
}

Result<std::unique_ptr<Resharding>> Resharding::prepare(ObjectStore& store, const archive::Image& image,
                                                        std::uint32_t partitions) {
  if (!image.through) {
    return fail(Code::conflict, "old_backup",
                "it is from a release before 0.7.0. Restore it into {} partitions, and take another backup",
                image.catalog.partitions);
  }
  auto files = TH_TRY(make_scratch_files(fs::temp_directory_path()));
  std::unique_ptr<Resharding> made(new Resharding(store, image, std::move(files)));

  const archive::GroupSink apply = [&](GroupId group, Bytes step) {
    return kind_of(group) == GroupKind::partition ? made->old_.apply(partition_of(group), std::move(step)) : Result<>();
  };
  std::vector<std::future<Result<Term>>> lanes;
  for (unsigned lane = 0; lane < backup::kThreads; ++lane) {
    lanes.push_back(std::async(std::launch::async,
                               [&, lane] { return archive::cut_steps(store, image, apply, lane, backup::kThreads); }));
  }
  for (auto& lane : lanes) std::ignore = TH_TRY(lane.get());
  made->new_ = TH_TRY(archive::Repartition::plan(made->old_, image.catalog, partitions));
  return made;
}

Result<> Resharding::cut_steps(const archive::GroupSink& sink, unsigned lane, unsigned lanes) const {
  std::ignore = TH_TRY(archive::cut_steps(store_, results_, sink, lane, lanes));
  return new_.value().cut(sink, lane, lanes);
}

Result<std::uint64_t> Resharding::digest(unsigned lanes) const {
  const auto digest_lane = [this, lanes](unsigned lane) -> Result<std::uint64_t> {
    std::uint64_t sum = 0;
    const archive::GroupSink add = [&sum](GroupId group, const Bytes& step) {
      sum = checksum(step, sum + group.value);
      return Result<>();
    };
    TH_TRY(new_.value().cut(add, lane, lanes));
    return sum;
  };
  std::vector<std::future<Result<std::uint64_t>>> sums;
  for (unsigned lane = 0; lane < lanes; ++lane) sums.push_back(std::async(std::launch::async, digest_lane, lane));
  std::uint64_t all = 0;
  for (auto& sum : sums) all += TH_TRY(sum.get());
  return all;
}

}  // namespace th
