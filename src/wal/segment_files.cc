#include "wal/segment_files.h"

#include "base/check.h"
#include "base/planted.h"

namespace th::wal {
namespace {

constexpr std::size_t kMostSpares = 4;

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

}  // namespace

Result<std::unique_ptr<SegmentFiles>> SegmentFiles::open(FileSystem& disk, Proof proof, std::uint64_t run,
                                                         const std::vector<SegmentScan>& live) {
  TH_TRY(disk.make_folder(kFolder));
  std::unique_ptr<SegmentFiles> files(new SegmentFiles(disk, std::move(proof), run));
  for (const SegmentScan& scan : live) {
    files->oldest_ = live.front().header.number;
    files->newest_ = scan.header.number;
    files->tail_ = {TH_TRY(disk.open(segment_path(scan.header.number), FileSystem::Mode::read)), scan.header.salt};
    files->tail_end_ = scan.end_offset;
    files->segments_[scan.header.number] = files->tail_;
  }
  return files;
}

Result<> SegmentFiles::write(Batch& batch) {
  if (planted(PlantedFault::ack_before_sync) && tail_.file) TH_TRY(tail_.file->sync());  // One batch late.
  if (batch.start.segment != newest_) TH_TRY(start_segment(batch.start.segment, batch.salt));
  seal_batch(batch.bytes, tail_.salt, batch.start.offset, batch.oldest_segment);
  TH_TRY(tail_.file->write(batch.start.offset, batch.bytes));
  if (!planted(PlantedFault::ack_before_sync)) TH_TRY(tail_.file->sync());
  tail_end_ = batch.start.offset + batch.bytes.size();
  TH_TRY(proof_.advance({run_, {newest_, tail_end_}}));
  return free_before(batch.oldest_segment);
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
                                                      .previous_end = tail_end_,
                                                      .oldest_segment = oldest_}))));
  TH_TRY(file->sync());
  TH_TRY(disk_.rename(draft, segment_path(number)));
  if (recycled) {
    TH_PROBE("wal.segment_recycled");
    spares_.pop_back();
  }
  TH_TRY(disk_.sync_folder(kFolder));
  newest_ = number;
  tail_ = {file, salt};
  tail_end_ = sizeof(SegmentHeader);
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
    if (spares_.size() < kMostSpares && disk_.rename(segment_path(oldest_), spare_path(oldest_))) {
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

Result<SegmentFiles::Segment> SegmentFiles::find(std::uint64_t number) const {
  const std::lock_guard lock(mutex_);
  const auto found = segments_.find(number);
  if (found == segments_.end()) return fail(Code::not_found, "dropped", "{} was dropped", segment_path(number));
  return found->second;
}

}  // namespace th::wal
