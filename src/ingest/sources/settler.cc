#include "ingest/sources/settler.h"

#include "base/codec.h"
#include "base/limits.h"

namespace th {
namespace {

constexpr std::size_t kMostSources = 256;  // About 5 KiB for each partition.

}  // namespace

void Settler::note(TableId table, const SourceRecord& record) {
  if (record.position < record.rows) return;
  const SourceTicket ticket = record.ticket.in_partitions();
  const auto earlier =
      std::ranges::find_if(ended_, [&](const auto& one) { return one.table == table && one.ticket == ticket; });
  SettleSources::Source& source = earlier != ended_.end() ? *earlier : ended_.emplace_back(table, ticket);
  source.position = std::max(source.position, record.position);
  if (ended_.size() >= kMostSources) return send();
  if (!timer_.pending()) timer_.start(env_.limits.write_id_tick, [this] { send(); });
}

void Settler::send() {
  timer_.cancel();
  const Duration patience = env_.limits.write_deadline;
  const Bytes command = encode<PartitionCommand>(SettleSources{std::exchange(ended_, {}), patience.count()});
  std::vector<Proposal> proposals;
  for (PartitionId partition; partition.value < cluster_.catalog()->partitions; partition = partition.next())
    proposals.push_back({group_of(partition), command});
  cluster_.proposer().submit(std::move(proposals), env_.loop.now() + patience, [](const auto& /*outcomes*/) {});
}

}  // namespace th
