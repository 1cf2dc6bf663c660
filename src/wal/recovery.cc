#include "wal/recovery.h"

#include <algorithm>
#include <set>

namespace th::wal {
namespace {

constexpr const char* kDamagedFolder = "log.damaged";

// After a crash or a failed sync the last batch may be in the page cache only, and perhaps marked as clean.
Result<> store_tail(FileSystem& disk, const SegmentScan& last) {
  const auto file = TH_TRY(disk.open(segment_path(last.header.number), FileSystem::Mode::update));
  Bytes tail(last.end_offset - last.last_batch_offset, '\0');
  TH_TRY(file->read(last.last_batch_offset, tail));
  TH_TRY(file->write(last.last_batch_offset, tail));
  TH_TRY(file->sync());
  return disk.sync_folder(kFolder);
}

// Follows the chain of segments back from the newest.
Result<std::vector<SegmentScan>> scan_live_segments(FileSystem& disk, const std::set<std::uint64_t>& numbers) {
  std::vector<SegmentScan> scans;
  for (std::uint64_t number = *numbers.rbegin();; --number) {
    if (!numbers.contains(number)) return fail(Code::corrupt, "missing", "{} is missing", segment_path(number));
    const SegmentScan scan = TH_TRY(scan_segment(TH_TRY(read_file(disk, segment_path(number))), number));
    if (!scans.empty() && (scan.header.salt != scans.back().header.previous_salt ||
                           scan.end_offset != scans.back().header.previous_end)) {
      return fail(Code::corrupt, "checksum", "{} is damaged after byte {}", segment_path(number), scan.end_offset);
    }
    scans.push_back(scan);
    if (number <= scans.front().oldest_segment) break;
  }
  std::ranges::reverse(scans);
  return scans;
}

}  // namespace

Result<std::vector<SegmentScan>> recover(FileSystem& disk) {
  const std::vector<std::string> names = TH_TRY(disk.list(kFolder));
  std::set<std::uint64_t> numbers;
  for (const std::string& name : names) {
    if (const auto number = segment_number(name)) numbers.insert(*number);
  }
  std::vector<SegmentScan> scans;
  if (!numbers.empty()) scans = TH_TRY(scan_live_segments(disk, numbers));
  if (std::ranges::all_of(scans, [](const SegmentScan& scan) { return scan.end_offset == sizeof scan.header; })) {
    TH_TRY(disk.remove(kFolder));
    TH_TRY(disk.sync_folder(""));
    return std::vector<SegmentScan>{};
  }
  TH_TRY(store_tail(disk, scans.back()));
  for (const std::string& name : names) {
    const auto number = segment_number(name);
    if (number ? *number < scans.front().header.number : name.starts_with(kSparePrefix)) {
      TH_TRY(disk.remove(fmt::format("{}/{}", kFolder, name)));
    }
  }
  return scans;
}

Result<> replay(FileSystem& disk, const std::vector<SegmentScan>& segments,
                Fn<void(WalPosition, std::string_view)>& visit) {
  for (const SegmentScan& scan : segments) {
    const std::uint64_t number = scan.header.number;
    Bytes bytes(scan.end_offset, '\0');
    TH_TRY(TH_TRY(disk.open(segment_path(number), FileSystem::Mode::read))->read(0, bytes));
    visit_records(bytes, [&](std::uint64_t offset, std::string_view record) { visit({number, offset}, record); });
  }
  return {};
}

Result<> set_aside(FileSystem& disk) {
  TH_TRY(disk.remove(kDamagedFolder));
  TH_TRY(disk.rename(kFolder, kDamagedFolder));
  return disk.sync_folder("");
}

}  // namespace th::wal
