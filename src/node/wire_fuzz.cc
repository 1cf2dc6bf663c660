// Any bytes from a peer are dropped, or decode to a message that survives being sent again.

#include "base/check.h"
#include "call/protocol.h"
#include "cluster/routing/protocol.h"
#include "deploy/protocol.h"
#include "fake/world.h"
#include "ingest/key_reader.h"
#include "ingest/sources/sources.h"
#include "replica/protocol.h"
#include "shard/run/protocol.h"

namespace th {
namespace {

template <class Message>
void check_stable(const Message& message) {
  const Bytes bytes = encode(message);
  TH_CHECK(encode(decode<Message>(bytes).value()) == bytes);
}

template <class Message>
void listen_for(Bus& bus, std::string_view input) {
  bus.on<Message>([](NodeId /*from*/, const Message& message) { check_stable(message); });
  if (const auto bare = abi::decode<Message>(input)) check_stable(*bare);
  if constexpr (requires { typename Message::Reply; }) {
    if (const auto reply = abi::decode<Result<typename Message::Reply>>(input)) check_stable(*reply);
  }
}

template <class... Messages>
void deliver(std::string_view input) {
  fake::World world;
  Env& env = world.boot(NodeId(1));
  Bus bus(env);
  (listen_for<Messages>(bus, input), ...);
  env.network.send(env.self, Lane::calls, Bytes(input));
  world.run_for(10ms);
}

}  // namespace
}  // namespace th

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace th;
  deliver<ReadKey, FindSourceRows, ToCoordinator, WaitingKeys, Wave, Replies, FetchSlice, cluster::Announce,
          cluster::Gather, cluster::Claim, cluster::Install, cluster::Summon, cluster::FetchCatalog, cluster::Sweep,
          cluster::WhoLeads, cluster::Leaders, cluster::Reclaim, cluster::Propose, cluster::Proposed, cluster::Inspect,
          cluster::Ping, deploy::Fetch, deploy::Keep, deploy::Warm, replica::Batch, replica::Cargo,
          replica::OpenSnapshot, replica::ReadSnapshot, replica::CloseSnapshot, replica::Outdated>(
      {reinterpret_cast<const char*>(data), size});
  return 0;
}
