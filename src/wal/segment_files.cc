#include "wal/segment_files.h"

#include "base/check.h"
#include "base/planted.h"

namespace th::wal {
namespace {

constexpr std::size_t kMostSpares = 4;
constexpr std::uint64_t kSmallBatchBytes = 32_KiB;
constexpr std::uint64_t kMostAheadBytes = 256_KiB;

std::string spare_path(std::uint64_t number) { return fmt::format("{}/{}{}", kFolder, kSparePrefix, number); }

Result<Bytes> read_record(const File& file, std::uint64_t salt, WalPosition position) {
  Bytes bytes(sizeof(RecordHeader), '\0');
  TH_TRY(file.read(position.offset, bytes));
  const RecordHeader header = header_at<RecordHeader>(bytes, 0).value_or(RecordHeader{});
  // A damaged size must not cost gigabytes.
  if (header.size_bytes < 1_MiB || header.size_bytes < TH_TRY(file.size())) {
    bytes.resize(header.size_bytes);
    TH_TRY(file.read(position.offset + sizeof header, bytes));
    if (record_sum(bytes, salt, position.offset) == header.sum) return bytes;
  }
  return fail(Code::corrupt, "checksum", "{} is damaged at byte {}", segment_path(position.segment), position.offset);
}

// Opens the file anew, since one that was deleted stays readable.
Result<> check_segment(FileSystem& disk, std::uint64_t number, std::uint64_t end) {
  Bytes bytes(end, '\0');
  TH_TRY(TH_TRY(disk.open(segment_path(number), FileSystem::Mode::read))->read(0, bytes));
  const std::uint64_t whole = TH_TRY(scan_segment(bytes, number)).end_offset;
  if (whole == end) return {};
  return fail(Code::corrupt, "checksum", "{} is damaged after byte {}", segment_path(number), whole);
}

}  // namespace

Result<std::unique_ptr<SegmentFiles>> SegmentFiles::open(FileSystem& disk, Proof proof, std::uint64_t run,
                                                         const std::vector<SegmentScan>& live) {
  TH_TRY(disk.make_folder(kFolder));
  std::unique_ptr<SegmentFiles> files(new SegmentFiles(disk, std::move(proof), run));
  for (const SegmentScan& scan : live) {
    files->oldest_ = live.front().header.number;
    files->newest_ = scan.header.number;
    files->tail_ = {TH_TRY(disk.open(segment_path(scan.header.number), FileSystem::Mode::read)), scan.header.salt};
    files->tail_.end = scan.end_offset;
    files->segments_[scan.header.number] = files->tail_;
  }
  return files;
}

Result<> SegmentFiles::write(Batch& batch) {
  if (planted(PlantedFault::ack_before_sync) && tail_.file) TH_TRY(tail_.file->sync());  // One batch late.
  if (batch.closed_segment > closed_) TH_TRY(remove_spares());
  closed_ = batch.closed_segment;
  if (batch.start.segment != newest_) TH_TRY(start_segment(batch.start.segment, batch.salt));
  seal_batch(batch.bytes, tail_.salt, batch.start.offset, batch.oldest_segment);
  TH_TRY(tail_.file->write(batch.start.offset, batch.bytes));
  fill_ahead(batch.bytes.size(), batch.start.offset + batch.bytes.size());
  if (!planted(PlantedFault::ack_before_sync)) TH_TRY(tail_.file->sync());
  tail_.end = batch.start.offset + batch.bytes.size();
  {
    const std::lock_guard lock(mutex_);
    segments_[newest_].end = tail_.end;
  }
  TH_TRY(proof_.advance({run_, {newest_, tail_.end}}));
  return free_before(batch.oldest_segment);
}

// Syncing a file that has grown also takes a commit of the file system's journal. With zeros ahead of them, most small
// batches overwrite. It is only a saving, so a full disk goes without.
void SegmentFiles::fill_ahead(std::uint64_t batch_bytes, std::uint64_t end) {
  if (end <= tail_size_) return;
  tail_size_ = end;
  if (batch_bytes > kSmallBatchBytes || end < kSmallBatchBytes) return;
  const Bytes zeros(std::min(end / 2, kMostAheadBytes), '\0');
  if (tail_.file->write(end, zeros)) tail_size_ += zeros.size();
}

// The file gets its name only once its header is durable, so a bad header is always damage.
Result<> SegmentFiles::start_segment(std::uint64_t number, std::uint64_t salt) {
  const bool recycled = !spares_.empty();
  const std::string draft = recycled ? spares_.back() : spare_path(0);
  const auto file = TH_TRY(disk_.open(draft, recycled ? FileSystem::Mode::update : FileSystem::Mode::create));
  TH_TRY(file->write(0, bytes_of(sealed(SegmentHeader{.number = number,
                                                      .run = run_,
                                                      .salt = salt,
                                                      .previous_salt = tail_.salt,
                                                      .previous_end = tail_.end,
                                                      .oldest_segment = oldest_}))));
  TH_TRY(file->sync());
  tail_size_ = TH_TRY(file->size());
  TH_TRY(disk_.rename(draft, segment_path(number)));
  if (recycled) {
    TH_PROBE("wal.segment_recycled");
    spares_.pop_back();
  }
  TH_TRY(disk_.sync_folder(kFolder));
  newest_ = number;
  tail_ = {file, salt};
  const std::lock_guard lock(mutex_);
  segments_[number] = tail_;
  return {};
}

Result<> SegmentFiles::free_before(std::uint64_t number) {
  for (; oldest_ < number; ++oldest_) {
    {
      const std::lock_guard lock(mutex_);
      segments_.erase(oldest_);
    }
    if (oldest_ > closed_ && spares_.size() < kMostSpares && disk_.rename(segment_path(oldest_), spare_path(oldest_))) {
      spares_.push_back(spare_path(oldest_));
    } else {
      TH_TRY(disk_.remove(segment_path(oldest_)));
    }
  }
  return {};
}

Result<> SegmentFiles::remove_spares() {
  for (; !spares_.empty(); spares_.pop_back()) TH_TRY(disk_.remove(spares_.back()));
  return {};
}

Result<Bytes> SegmentFiles::read(WalPosition position) const {
  const Segment segment = TH_TRY(find(position.segment));
  Result<Bytes> record = read_record(*segment.file, segment.salt, position);
  if (!record) TH_TRY(find(position.segment));  // It may have been recycled meanwhile.
  return record;
}

Result<std::uint64_t> SegmentFiles::verify(std::uint64_t number) const {
  const Result<Segment> segment = find(number);
  if (!segment) return 0;
  const Result<> checked = check_segment(disk_, number, segment->end);
  if (!checked && find(number)) return std::unexpected(checked.error());
  return segment->end;
}

std::pair<std::uint64_t, std::uint64_t> SegmentFiles::live_segments() const {
  const std::lock_guard lock(mutex_);
  if (segments_.empty()) return {};
  return {segments_.begin()->first, segments_.rbegin()->first};
}

Result<SegmentFiles::Segment> SegmentFiles::find(std::uint64_t number) const {
  const std::lock_guard lock(mutex_);
  const auto found = segments_.find(number);
  if (found == segments_.end()) return fail(Code::not_found, "dropped", "{} was dropped", segment_path(number));
  return found->second;
}

}  // namespace th::wal
