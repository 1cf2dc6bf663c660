#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>

#include "fake/world.h"
#include "wal/wal.h"

// Writes a log, damages its files as the input says, and opens it. What is replayed must be a prefix of what was
// written, and all of it if the log counts as whole.
namespace th {
namespace {

std::vector<Bytes> write_log(fake::World& world, FuzzedDataProvider& input) {
  Wal& wal = world.host(NodeId(1)).keep(Wal::open(world.boot(NodeId(1)), [](auto, auto) {}).value());
  std::vector<Bytes> written(input.ConsumeIntegralInRange(1, 12));
  for (Bytes& record : written) {
    record = input.ConsumeRandomLengthString(200);
    wal.append(record);
    wal.sync([] {});
    if (input.ConsumeBool()) world.run_for(1s);
  }
  world.run_for(1s);
  world.host(NodeId(1)).crash();
  return written;
}

void damage(fake::Disk& disk, FuzzedDataProvider& input) {
  const std::vector<std::string> paths = disk.paths();
  while (input.remaining_bytes() > 0) {
    const std::string& path = paths[input.ConsumeIntegralInRange<std::size_t>(0, paths.size() - 1)];
    const auto file = disk.files().open(path, FileSystem::Mode::update).value();
    const auto offset = input.ConsumeIntegralInRange<std::uint64_t>(0, 600);
    TH_CHECK(input.ConsumeBool() ? file->truncate(offset) : file->write(offset, input.ConsumeRandomLengthString(80)));
  }
}

void check(FuzzedDataProvider input) {
  fake::World world;
  world.limits().log_segment_bytes = 400;
  const std::vector<Bytes> written = write_log(world, input);
  damage(world.host(NodeId(1)).disk(), input);
  std::vector<Bytes> replayed;
  const auto wal = Wal::open(world.boot(NodeId(1)), [&](auto, auto record) { replayed.emplace_back(record); });
  TH_CHECK(wal.has_value());
  TH_CHECK(std::ranges::mismatch(replayed, written).in1 == replayed.end());
  TH_CHECK((*wal)->found() != DiskState::whole || replayed == written);
}

}  // namespace
}  // namespace th

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {  // NOLINT(*-identifier-naming)
  th::check(FuzzedDataProvider(data, size));
  return 0;
}
