#include "wal/format.h"

#include <charconv>

#include "base/check.h"

namespace th::wal {
namespace {

constexpr std::string_view kSuffix = ".log";
constexpr std::size_t kNumberDigits = 12;

// Walks the records in [offset, bytes.size()). False if one is cut short or `visit` refuses it.
template <class Visit>
bool walk(std::string_view bytes, std::uint64_t offset, Visit visit) {
  while (offset < bytes.size()) {
    const auto header = header_at<RecordHeader>(bytes, offset);
    if (!header || header->size_bytes > bytes.size() - offset - sizeof *header) return false;
    if (!visit(offset, header->sum, bytes.substr(offset + sizeof *header, header->size_bytes))) return false;
    offset += sizeof *header + header->size_bytes;
  }
  return true;
}

std::optional<BatchHeader> batch_at(std::string_view bytes, std::uint64_t offset, std::uint64_t salt) {
  const auto header = sealed_header_at<BatchHeader>(bytes, offset);
  return header && header->salt == salt && header->synced_offset == offset ? header : std::nullopt;
}

bool is_whole(std::string_view bytes, const BatchHeader& batch) {
  const std::uint64_t start = batch.synced_offset + sizeof batch;
  return start <= batch.end_offset && batch.end_offset <= bytes.size() &&
         walk(bytes.substr(0, batch.end_offset), start,
              [&](std::uint64_t offset, std::uint64_t sum, std::string_view record) {
                return record_sum(record, batch.salt, offset) == sum;
              });
}

bool has_batch_after(std::string_view bytes, std::uint64_t offset, std::uint64_t salt) {
  while ((offset = bytes.find(bytes_of(salt), offset + 1)) != std::string_view::npos) {
    if (batch_at(bytes, offset, salt)) return true;
  }
  return false;
}

}  // namespace

void seal_batch(Bytes& batch, std::uint64_t salt, std::uint64_t offset, std::uint64_t oldest_segment) {
  const auto put = [&batch](std::uint64_t at, const auto& header) { std::memcpy(&batch[at], &header, sizeof header); };
  put(0, sealed(BatchHeader{salt, offset, offset + batch.size(), oldest_segment}));
  TH_CHECK(walk(batch, sizeof(BatchHeader), [&](std::uint64_t at, std::uint64_t /*sum*/, std::string_view record) {
    put(at, RecordHeader{static_cast<std::uint32_t>(record.size()), record_sum(record, salt, offset + at)});
    return true;
  }));
}

std::string segment_path(std::uint64_t number) {
  return fmt::format("{}/{:0{}}{}", kFolder, number, kNumberDigits, kSuffix);
}

std::optional<std::uint64_t> segment_number(std::string_view name) {
  if (name.size() != kNumberDigits + kSuffix.size() || !name.ends_with(kSuffix)) return std::nullopt;
  std::uint64_t number = 0;
  const char* const end = name.data() + kNumberDigits;
  return std::from_chars(name.data(), end, number).ptr == end ? std::optional(number) : std::nullopt;
}

Result<SegmentScan> scan_segment(std::string_view bytes, std::uint64_t number) {
  const auto header = sealed_header_at<SegmentHeader>(bytes, 0);
  if (!header || header->magic != kMagic || header->number != number) {
    return fail(Code::corrupt, "checksum", "the header of {} is damaged", segment_path(number));
  }
  if (header->version > kFormatVersion) {
    return fail(Code::failed, "newer_format", "{} has format {}, and this release reads up to {}", segment_path(number),
                header->version, kFormatVersion);
  }
  SegmentScan scan{.header = *header, .oldest_segment = header->oldest_segment};
  for (;;) {
    const auto batch = batch_at(bytes, scan.end_offset, header->salt);
    if (!batch || !is_whole(bytes, *batch)) break;
    scan.last_batch_offset = std::exchange(scan.end_offset, batch->end_offset);
    scan.oldest_segment = batch->oldest_segment;
  }
  if (has_batch_after(bytes, scan.end_offset, header->salt)) {
    return fail(Code::corrupt, "checksum", "{} is damaged after byte {}", segment_path(number), scan.end_offset);
  }
  if (batch_at(bytes, scan.end_offset, header->salt)) TH_PROBE("wal.torn_tail");
  return scan;
}

void visit_records(std::string_view bytes, Fn<void(std::uint64_t, std::string_view)> visit) {
  std::uint64_t start = sizeof(SegmentHeader);
  while (const auto batch = header_at<BatchHeader>(bytes, start)) {
    walk(bytes.substr(0, batch->end_offset), start + sizeof *batch,
         [&](std::uint64_t offset, std::uint64_t /*sum*/, std::string_view record) {
           visit(offset, record);
           return true;
         });
    start = batch->end_offset;
  }
}

}  // namespace th::wal
