#include "shard/sums/kept_windows.h"

#include "shard/host/test_host.h"
#include "shard/sums/trail.h"

namespace th::sums {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

TEST(KeptWindows, ManyBusyTrailsShareTheirMemoryAndCostNoWindow) {
  constexpr std::size_t kTrails = 96;
  constexpr std::array<std::uint32_t, 3> kColumns{2, 3, 4};
  Host host(1);
  host.world().limits().partial_cache_bytes = 512_MiB;
  host.world().limits().memory_table_rows = 256;
  PartitionStore store(host.env());
  std::deque<rig::Replica> replicas;
  while (replicas.size() < kTrails) {
    const std::string folder = fmt::format("busy-{}", replicas.size());
    ASSERT_TRUE(replicas.emplace_back(host.env(), store, folder).apply(PutTable{kTable, 1, schema()}));
  }
  KeptWindows windows(host.env());
  for (std::int64_t round = 0, id = 0; round < 60; ++round) {
    std::vector<rig::Row> written;
    for (const std::int64_t end = id + 64; id < end; ++id)
      written.push_back({id, id, id, id, fmt::format("{:150}", id), {}, rig::Real::of(0)});
    Versions versions;
    std::vector<const rows::TableVersion*> tables;
    for (rig::Replica& replica : replicas) {
      ASSERT_TRUE(replica.apply(WriteRows{{}, kTable, OnConflict::replace, rig::batch_of(schema(), written)}));
      tables.push_back(versions.emplace_back(replica.partition().version())->find(kTable));
    }
    const Instant now = host.env().loop.now();
    const KeptWindows::Place place = windows.find(1, tables, now).value();
    const std::unique_ptr<KeptWindow> kept = windows.take(place, rows::Range::all());
    ASSERT_EQ(kept != nullptr, round > 0) << round;
    auto moved = std::make_unique<KeptWindow>(KeptWindow{.window = rows::Range::all()});
    for (std::size_t shard = 0; shard < kTrails; ++shard) {
      Trail& trail = *place.trails[shard];
      const Trail::Request request{*tables[shard], kColumns, now, place.trail_bytes};
      ASSERT_TRUE(!kept || trail.patch(request, kept->window, kept->marks[shard].position)) << round;
      moved->marks.push_back({trail.id(), tables[shard]->position});
    }
    windows.put(place, std::move(moved));
    ASSERT_LE(windows.size_bytes(), 32_MiB);
    host.world().run_for(2s);
  }
}

}  // namespace
}  // namespace th::sums
