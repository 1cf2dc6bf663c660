#pragma once

// The bytes of a segment, as docs/internals/formats/log.md describes them.

#include <bit>
#include <cstring>
#include <optional>

#include "base/hash.h"
#include "base/result.h"

namespace th::wal {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::uint32_t kFormatVersion = 1;
inline constexpr std::uint32_t kMagic = 0x474c4854;  // "THLG"
inline constexpr const char* kFolder = "log";
inline constexpr std::string_view kSparePrefix = "spare-";

struct SegmentHeader {
  std::uint32_t magic = kMagic;
  std::uint32_t version = kFormatVersion;
  std::uint64_t number = 0;
  std::uint64_t run = 0;
  std::uint64_t salt = 0;  // Random, so that nothing left in a recycled file passes for a batch.
  std::uint64_t previous_salt = 0;
  std::uint64_t previous_end = 0;
  std::uint64_t oldest_segment = 0;
  std::uint64_t sum = 0;
};

// Starts what one sync wrote. It is written only once everything before it is durable.
struct BatchHeader {
  std::uint64_t salt = 0;
  std::uint64_t synced_offset = 0;  // Its own.
  std::uint64_t end_offset = 0;
  std::uint64_t oldest_segment = 0;
  std::uint64_t sum = 0;
};

struct [[gnu::packed]] RecordHeader {
  std::uint32_t size_bytes = 0;
  std::uint64_t sum = 0;
};

template <class Header>
std::string_view bytes_of(const Header& header) {
  static_assert(std::has_unique_object_representations_v<Header>);
  return {reinterpret_cast<const char*>(&header), sizeof header};
}

template <class Header>
std::optional<Header> header_at(std::string_view bytes, std::uint64_t offset) {
  if (offset > bytes.size() || bytes.size() - offset < sizeof(Header)) return std::nullopt;
  Header header;
  std::memcpy(&header, bytes.data() + offset, sizeof header);
  return header;
}

// For a header whose last field is the checksum of the others.
template <class Header>
Header sealed(Header header) {
  header.sum = checksum(bytes_of(header).substr(0, sizeof header - sizeof header.sum));
  return header;
}

template <class Header>
std::optional<Header> sealed_header_at(std::string_view bytes, std::uint64_t offset) {
  const auto header = header_at<Header>(bytes, offset);
  return header && sealed(*header).sum == header->sum ? header : std::nullopt;
}

inline std::uint64_t record_sum(std::string_view record, std::uint64_t salt, std::uint64_t offset) {
  return checksum(record, salt ^ offset);
}

// Fills in the header and the checksums of a batch whose records have only their sizes.
void seal_batch(Bytes& batch, std::uint64_t salt, std::uint64_t offset, std::uint64_t oldest_segment);

std::string segment_path(std::uint64_t number);
std::optional<std::uint64_t> segment_number(std::string_view name);

// The whole batches at the start of a segment.
struct SegmentScan {
  SegmentHeader header;
  std::uint64_t last_batch_offset = sizeof(SegmentHeader);
  std::uint64_t end_offset = sizeof(SegmentHeader);
  std::uint64_t oldest_segment = 0;
};

// Code::corrupt unless whatever follows the whole batches can be a torn write.
Result<SegmentScan> scan_segment(std::string_view bytes, std::uint64_t number);
// Visits the records of a segment that was scanned and cut to its end_offset.
void visit_records(std::string_view bytes, Fn<void(std::uint64_t offset, std::string_view record)> visit);

}  // namespace th::wal
