#include "ingest/read/table_reader.h"

namespace th {
namespace {

// Between two pages a reader may upload a file of 64 MiB, which takes this long at 2 Mbit/s.
constexpr Duration kPinLease = 5min;
// A pin costs little but for the blocks that are merged away meanwhile. This is enough for four exports at full width.
constexpr std::size_t kMostPins = 256;
constexpr unsigned kMostReading = 16;
constexpr Duration kPinPatience = 2s;
constexpr Duration kAskTimeout = 10s;

std::unexpected<Error> lost(std::string_view cause) {
  return fail(Code::expired, "pin_lost", "the rows that were being read are no longer held: {}", cause);
}

}  // namespace

TableReader::TableReader(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster)
    : env_(env),
      bus_(bus),
      cluster_(cluster),
      pinning_(env, bus, replicas, cluster, kPinPatience, std::bind_front(&TableReader::pin, this)),
      expiry_(env.loop) {
  detour::serve<ReadPinned>(bus, [this](NodeId /*from*/, ReadPinned request, Done<Result<RowPage>> done) {
    serve(std::move(request), std::move(done));
  });
  expire_pins();
}

void TableReader::read(TableId table, PageRequest request, Done<PageReply> done) {
  if (request.partition.value >= cluster_.catalog()->partitions)
    return done(fail(Code::bad_request, "unknown_partition", "there is no partition {}", request.partition));
  if (request.pin.node) return ask(table, std::move(request), std::move(done));
  PinTable pin{table, request.partition, env_.loop.random()};
  pinning_.ask(pin, env_.loop.now() + kAskTimeout,
               [this, table, request = std::move(request), done = std::move(done)](Result<Pinned> pinned) mutable {
                 if (!pinned) return done(std::unexpected(std::move(pinned).error()));
                 request.pin = {pinned->leader.leader, pinned->handle.value_or(0)};
                 ask(table, std::move(request), std::move(done));
               });
}

// A repeat gets a handle of its own, so that no handle ever names two versions.
Result<TableReader::Pinned> TableReader::pin(const PartitionVersion& version, const PinTable& request,
                                             LeaderHint leader) {
  TH_TRY(version.check_whole(request.table));
  const rows::TableVersion& table = *TH_TRY(version.require(request.table));
  const std::scoped_lock lock(mutex_);
  if (pins_.size() >= kMostPins)
    pins_.erase(std::ranges::min_element(pins_, {}, [](const auto& pin) { return pin.second.used; }));
  const std::uint64_t handle = request.nonce + ++pins_made_;
  if (!pins_.try_emplace(handle, request.table, table, env_.loop.now()).second) return lost("its handle is taken");
  leader.leader = env_.self;
  return Pinned{leader, handle};
}

void TableReader::ask(TableId table, PageRequest request, Done<PageReply> done) {
  const Pin pin = request.pin;
  if (cluster_.catalog()->find(pin.node) == nullptr) return done(lost("their node has left"));
  const auto leads = [this, pin, group = group_of(request.partition)] {
    return cluster_.router().leader(group) == pin.node;
  };
  Done<Result<RowPage>> conclude = [pin, leads, done = std::move(done)](Result<Result<RowPage>> reply) mutable {
    if (!reply && !leads()) return done(lost(reply.error().detail));
    if (!reply) return done(fail(Code::unavailable, reply.error().reason, "{}", reply.error().detail));
    if (!*reply) return done(std::unexpected(reply->error()));
    done(PageReply{pin, **std::move(reply)});
  };
  const ReadPinned question{table, pin.handle, std::move(request.question)};
  if (!leads()) {
    bus_.ask(pin.node, question, kAskTimeout, std::move(conclude));
    return;
  }
  // The router also knows ways around a link that is cut.
  Router& router = cluster_.router();
  const GroupId group = group_of(request.partition);
  router.ask_leader(group, question, kAskTimeout,
                    [&router, group, conclude = std::move(conclude)](Result<Result<RowPage>> reply) mutable {
                      if (!reply) router.doubt(group);
                      conclude(std::move(reply));
                    });
}

void TableReader::serve(ReadPinned request, Done<Result<RowPage>> done) {
  const auto answer = [](Done<Result<RowPage>>& to, Result<RowPage> page) {
    to(Result<Result<RowPage>>(std::in_place, std::move(page)));
  };
  if (reading_ == kMostReading)
    return answer(done, fail(Code::unavailable, "overloaded", "too many pages of rows are being read"));
  std::unique_lock lock(mutex_);
  const auto held = pins_.find(request.handle);
  const bool is_held = held != pins_.end() && held->second.table == request.table;
  if (is_held) held->second.used = env_.loop.now();
  rows::TableVersion version = is_held ? held->second.version : rows::TableVersion();
  lock.unlock();
  if (!is_held) return answer(done, lost("their node has restarted, or has purged its files"));
  ++reading_;
  offload(
      env_, Pool::spare,
      [version = std::move(version), question = std::move(request.question)] {
        return read_row_page(version, question);
      },
      [this, answer, handle = request.handle, done = std::move(done)](Result<RowPage> page) mutable {
        --reading_;
        if (!page || !page->next) {
          const std::scoped_lock ending(mutex_);
          pins_.erase(handle);
        }
        // A block may have expired or be damaged, and a later version does without it.
        if (!page && page.error().code != Code::bad_request && page.error().code != Code::conflict)
          page = lost(page.error().detail);
        answer(done, std::move(page));
      });
}

void TableReader::unpin_all() {
  const std::scoped_lock lock(mutex_);
  pins_.clear();
}

void TableReader::expire_pins() {
  expiry_.start(kPinLease / 5, [this] { expire_pins(); });
  const std::scoped_lock lock(mutex_);
  std::erase_if(pins_, [now = env_.loop.now()](const auto& pin) { return now - pin.second.used > kPinLease; });
}

}  // namespace th
