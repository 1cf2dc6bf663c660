#include "archive/base_copy.h"

#include "replica/protocol.h"
#include "replica/snapshot_files.h"

namespace th::archive {
namespace {

// A repeat of the request waits for the same checkpoint, so a large one takes many.
constexpr Duration kAskTimeout = 5s;
constexpr Duration kRetryPause = 500ms;
// A small file costs the store's latency and no more, so many go at once.
constexpr std::size_t kMostLoosePuts = 12;
constexpr std::uint64_t kMostLooseBytes = 2_MiB;

bool is_described(std::string_view bytes, const CheckpointFile& file) {
  return bytes.size() == file.size_bytes && checksum(bytes) == file.sum;
}

// Each dump of results has new files, but most are like one of the last dump.
void name_by_content(Checkpoint& dump) {
  for (CheckpointFile& file : dump.files) file.name = fmt::format("{:016x}-{}.results", file.sum, file.size_bytes);
}

}  // namespace

BaseCopy::BaseCopy(Context context, std::shared_ptr<Connection> connection, Epoch era, std::vector<LogIndex> least,
                   Fn<void(Base)> done)
    : context_(context),
      connection_(std::move(connection)),
      era_(era),
      least_(std::move(least)),
      reader_(context.env.loop.random()),
      done_(std::move(done)),
      base_{std::vector<Checkpoint>(least_.size())} {
  for (Lane& lane : lanes_) next_group(lane);
}

std::string BaseCopy::trouble() const { return std::ranges::max_element(lanes_, {}, &Lane::trouble)->trouble; }

void BaseCopy::next_group(Lane& lane) {
  lane = {.group = next_};
  if (next_.value < least_.size()) {
    next_ = next_.next();
    open(lane);
  } else {
    --busy_lanes_;
    end_if_whole();
  }
}

void BaseCopy::end_if_whole() {
  if (busy_lanes_ == 0 && loose_puts_ == 0) done_(std::move(base_));
}

// Replicas merge their blocks apart, so a base shares most with the last if it asks the same one first.
void BaseCopy::open(Lane& lane) {
  const Catalog& catalog = *context_.cluster.catalog();
  std::vector<NodeId> holders = catalog.holders(lane.group);
  std::ranges::sort(holders);
  const auto is_up = [&](NodeId node) { return catalog.find(node)->up(); };
  if (std::ranges::any_of(holders, is_up)) std::erase_if(holders, std::not_fn(is_up));
  lane.lender = holders.at((lane.group.value + lane.failures) % holders.size());
  context_.bus.ask(lane.lender, replica::OpenSnapshot{lane.group, least_[lane.group.value], reader_}, kAskTimeout,
                   connection_->guard([this, &lane](Result<replica::OpenSnapshot::Reply> reply) {
                     if (!reply) return try_again(lane, reply.error());
                     lane.handle = reply->handle;
                     lane.checkpoint = std::move(reply->checkpoint);
                     lane.file = 0;
                     if (kind_of(lane.group) == GroupKind::results) name_by_content(lane.checkpoint);
                     next_file(lane);
                   }));
}

std::string BaseCopy::name_of_file(const Lane& lane) const {
  return fmt::format("{}/{}/{}", name_in(kBlocks, era_), lane.group, lane.checkpoint.files[lane.file].name);
}

void BaseCopy::next_file(Lane& lane) {
  const std::vector<CheckpointFile>& files = lane.checkpoint.files;
  while (lane.file < files.size() && lane.stored.contains(files[lane.file].name)) ++lane.file;
  if (lane.file == files.size()) {
    context_.bus.send(lane.lender, replica::CloseSnapshot{lane.handle});
    base_.groups[lane.group.value] = std::move(lane.checkpoint);
    return next_group(lane);
  }
  if (!replica::is_plain_name(files[lane.file].name))
    return try_again(lane, {Code::failed, "file_name", "a node names a file elsewhere"});
  lane.bytes.clear();
  connection_->run(
      [name = name_of_file(lane), file = files[lane.file]](ObjectStore& store) -> Result<bool> {
        const Result<Bytes> stored = store.get(name);
        return stored && is_described(*stored, file);
      },
      [this, &lane](bool is_there) { is_there ? note_stored(lane) : fetch(lane); });
}

void BaseCopy::fetch(Lane& lane) {
  context_.bus.ask(lane.lender, replica::ReadSnapshot{lane.handle, lane.file, lane.bytes.size()}, kAskTimeout,
                   connection_->guard([this, &lane](const Result<Bytes>& chunk) {
                     if (!chunk) return try_again(lane, chunk.error());
                     lane.bytes += *chunk;
                     const bool ended =
                         chunk->empty() || lane.bytes.size() >= lane.checkpoint.files[lane.file].size_bytes;
                     ended ? store(lane) : fetch(lane);
                   }));
}

void BaseCopy::store(Lane& lane) {
  connection_->compute(
      [file = lane.checkpoint.files[lane.file],
       bytes = std::move(lane.bytes)]() mutable -> Result<std::optional<Bytes>> {
        return is_described(bytes, file) ? std::optional(std::move(bytes)) : std::nullopt;
      },
      [this, &lane](std::optional<Bytes> sound) {
        if (sound) return put(lane, *std::move(sound));
        context_.bus.send(lane.lender, replica::CloseSnapshot{lane.handle, lane.file});
        try_again(lane, {Code::corrupt, "checksum", "a file has the wrong checksum"});
      });
}

void BaseCopy::put(Lane& lane, Bytes bytes) {
  const std::uint64_t size_bytes = bytes.size();
  auto work = [name = name_of_file(lane), bytes = std::move(bytes)](ObjectStore& store) {
    return store.put(name, bytes);
  };
  if (loose_puts_ == kMostLoosePuts || loose_bytes_ + size_bytes > kMostLooseBytes)
    return connection_->run(std::move(work), [this, &lane] { note_stored(lane); });
  ++loose_puts_;
  loose_bytes_ += size_bytes;
  connection_->run(std::move(work), [this, size_bytes] {
    --loose_puts_;
    loose_bytes_ -= size_bytes;
    end_if_whole();
  });
  note_stored(lane);
}

void BaseCopy::note_stored(Lane& lane) {
  lane.stored.insert(lane.checkpoint.files[lane.file].name);
  lane.trouble.clear();
  next_file(lane);
}

void BaseCopy::try_again(Lane& lane, const Error& cause) {
  if (lane.handle != 0) context_.bus.send(lane.lender, replica::CloseSnapshot{std::exchange(lane.handle, 0)});
  // A lender that is silent may be writing its checkpoint. One that has gone is soon no longer up.
  if (cause.reason != "timeout" || kind_of(lane.group) != GroupKind::results) ++lane.failures;
  lane.trouble = fmt::format("group {} cannot be copied yet, as {}", lane.group, cause.detail);
  context_.env.loop.start_timer(kRetryPause, connection_->guard([this, &lane] { open(lane); }));
}

}  // namespace th::archive
