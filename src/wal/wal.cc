#include "wal/wal.h"

#include <limits>

#include "base/check.h"
#include "base/limits.h"
#include "base/log.h"
#include "base/metrics.h"
#include "env/disk_faults.h"
#include "wal/recovery.h"
#include "wal/segment_files.h"

namespace th {
namespace {

constexpr Duration kFullDiskRetry = 100ms;
constexpr Duration kSpareLifetime = 60s;

}  // namespace

struct Wal::Series {
  prometheus::Counter& bytes;
  prometheus::Histogram& sync_time;
};

Result<std::unique_ptr<Wal>> Wal::open(Env& env, Fn<void(WalPosition, std::string_view)> replay) {
  const std::uint64_t run = env.loop.random();
  wal::Proof proof = TH_TRY(wal::Proof::open(env.boot_memory, run));
  DiskState found = DiskState::empty;
  auto recovered = wal::recover(env.disk);
  // A log that cannot be read may be whole, and the last copy: every node's disk may have the same trouble.
  if (!recovered && !only_unreadable(recovered.error()) && recovered.error().code == Code::corrupt) {
    TH_PROBE("wal.damaged");
    log::warn("{}; setting the log aside and starting empty", recovered.error().detail);
    TH_TRY(wal::set_aside(env.disk));
    found = DiskState::damaged;
    recovered.emplace();
  }
  if (!recovered && is_refused_read(recovered.error())) recovered.error().reason = kUnreadableLog;
  const std::vector<wal::SegmentScan> live = TH_TRY(std::move(recovered));
  if (!live.empty()) {
    const wal::LogEnd end{live.back().header.run, {live.back().header.number, live.back().end_offset}};
    found = proof.vouches_for(end) ? DiskState::whole : DiskState::unproven;
    // The node may now acknowledge a replayed batch that the proof had not reached.
    if (found == DiskState::whole) TH_TRY(proof.advance(end));
  }
  TH_TRY(wal::replay(env.disk, live, replay));
  auto files = TH_TRY(wal::SegmentFiles::open(env.disk, std::move(proof), run, live));
  return std::unique_ptr<Wal>(new Wal(env, found, std::move(files)));
}

Wal::Wal(Env& env, DiskState found, std::unique_ptr<wal::SegmentFiles> files)
    : env_(env),
      found_(found),
      files_(std::move(files)),
      oldest_segment_(files_->oldest()),
      end_{files_->newest() + 1, sizeof(wal::SegmentHeader)},
      scrubber_(env, *files_, [this](std::uint64_t segment) { leave_behind(segment); }),
      retry_(env.loop),
      spare_expiry_(env.loop),
      series_(new Series{env.metrics.counter("log_written_bytes_total", "Bytes written to the log"),
                         env.metrics.latency("log_sync_seconds", "Time to write and sync one batch of the log")}) {}

Wal::~Wal() = default;

WalPosition Wal::append(std::string_view record) {
  TH_CHECK(record.size() <= std::numeric_limits<std::uint32_t>::max());
  begin_batch();
  const WalPosition position = end_;
  buffer_ += wal::bytes_of(wal::RecordHeader{.size_bytes = static_cast<std::uint32_t>(record.size())});
  buffer_ += record;
  end_.offset += sizeof(wal::RecordHeader) + record.size();
  return position;
}

void Wal::sync(Task done) {
  if (buffer_.empty() && !waiting_for_write_.empty()) return waiting_for_write_.push_back(std::move(done));
  waiting_.push_back(std::move(done));
  flush_soon();
}

Result<Bytes> Wal::read(WalPosition position) const { return files_->read(position); }

// The files go only once a batch says so. Recovery can then tell a dropped segment from a lost one.
void Wal::drop_before(std::uint64_t segment) {
  TH_CHECK(segment <= end_.segment);
  if (segment <= oldest_segment_) return;
  oldest_segment_ = segment;
  begin_batch();
  sync([] {});
  spare_expiry_.start(kSpareLifetime, [this] { remove_spares(); });
}

void Wal::free_spares() {
  if (!spare_expiry_.pending()) return;
  spare_expiry_.cancel();
  sync([this] { remove_spares(); });
}

void Wal::remove_spares() {
  env_.executor.post(Pool::log, [this] {
    if (const Result<> removed = files_->remove_spares(); !removed) log::warn("{}", removed.error().detail);
  });
}

void Wal::leave_behind(std::uint64_t segment) {
  damaged_segment_ = std::max(damaged_segment_, segment);
  if (segment != end_.segment) return;
  begin_batch();
  sync([] {});
}

std::uint64_t Wal::close_segment() {
  closed_segment_ = end_.segment;
  begin_batch();
  sync([] {});
  return closed_segment_;
}

void Wal::begin_batch() {
  if (!buffer_.empty()) return;
  buffer_.resize(sizeof(wal::BatchHeader));
  end_.offset += buffer_.size();
}

void Wal::flush_soon() {
  if (!std::exchange(busy_, true)) env_.loop.at_end_of_turn([this] { flush(); });
}

void Wal::flush() {
  waiting_for_write_.swap(waiting_);
  if (buffer_.empty()) return finish_write();
  const WalPosition start{end_.segment, end_.offset - buffer_.size()};
  const bool ends_segment = end_.offset >= env_.limits.log_segment_bytes || end_.segment == damaged_segment_ ||
                            end_.segment == closed_segment_;
  if (ends_segment) end_ = {end_.segment + 1, sizeof(wal::SegmentHeader)};
  const std::uint64_t salt = start.offset == sizeof(wal::SegmentHeader) ? env_.loop.random() : 0;
  series_->bytes.Increment(static_cast<double>(buffer_.size()));
  write({start, std::exchange(buffer_, {}), oldest_segment_, salt, closed_segment_});
}

void Wal::write(wal::Batch batch) {
  env_.executor.post(Pool::log, [this, batch = std::move(batch)]() mutable {
    const Instant started = env_.loop.now();
    Result<> written = files_->write(batch);
    if (written) {
      series_->sync_time.Observe(std::chrono::duration<double>(env_.loop.now() - started).count());
      return env_.loop.post([this] { finish_write(); });
    }
    Error cause = std::move(written).error();
    if (cause.code == Code::disk_full) {
      if (Result<> removed = files_->remove_spares(); !removed) cause = std::move(removed).error();
    }
    env_.loop.post([this, cause = std::move(cause), batch = std::move(batch)]() mutable {
      if (classify(cause) != DiskFault::shortage) return env_.halt(cause);
      TH_PROBE("wal.disk_full");
      if (!std::exchange(waiting_for_room_, true)) log::warn("the log waits for room: {}", cause.detail);
      retry_.start(kFullDiskRetry, [this, batch = std::move(batch)]() mutable { write(std::move(batch)); });
    });
  });
}

void Wal::finish_write() {
  waiting_for_room_ = false;
  for (Task& done : std::exchange(waiting_for_write_, {})) done();
  busy_ = false;
  if (!waiting_.empty()) flush_soon();
}

}  // namespace th
