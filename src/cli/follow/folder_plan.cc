#include "cli/follow/folder_plan.h"

#include <algorithm>
#include <set>

namespace th::follow {
namespace {

constexpr std::int64_t kLingerNs = 600 * std::nano::den;

std::unexpected<Error> waits_for_a_line(const FolderFile& older, const FolderFile& newer) {
  return fail(Code::bad_request, "ambiguous",
              "{}: its last line has no line end, so it may be half of a row, and the newer file {} waits for it. End "
              "the line, or give --last-line=whole to store such lines, or --last-line=skip to go on without them",
              older.path, newer.path);
}

}  // namespace

FileChange change_between(const Stamp& before, const Stamp& now) {
  if (now == before) return FileChange::none;
  if (now.inode != before.inode || now.size_bytes < before.size_bytes) return FileChange::another;
  return now.size_bytes > before.size_bytes ? FileChange::grown : FileChange::edited;
}

Result<std::vector<std::size_t>> next_batch(std::span<const FolderFile* const> oldest_first, bool is_ordered) {
  std::vector<std::size_t> batch;
  std::set<std::string_view> names;
  for (std::size_t at = 0; at < oldest_first.size() && batch.size() < kFilesAtOnce; ++at) {
    const FolderFile& file = *oldest_first[at];
    if (file.is_due) {
      // The second file of a name must meet the record as the first has left it.
      if (file.is_new || !names.insert(file.name).second) break;
      batch.push_back(at);
    } else if (is_ordered && file.rest != Rest::nothing) {
      const auto newer = std::ranges::find_if(oldest_first.subspan(at), &FolderFile::is_due);
      if (batch.empty() && file.rest == Rest::in_doubt && newer != oldest_first.end())
        return waits_for_a_line(file, **newer);
      break;
    }
  }
  return batch;
}

// The rows that both files have begun were of one batch, which is sent in its order.
std::vector<RowClash> find_clashes(const Applied& late, std::uint64_t late_rows, std::int64_t late_ns,
                                   const Applied& newer, const Applied& newer_before) {
  const auto precedes = [late_ns](const Applied& rows) { return rows.written_ns != 0 && rows.written_ns <= late_ns; };
  if (precedes(newer)) return {};
  const std::uint64_t older_rows = precedes(newer_before) ? newer_before.rows : 0;
  std::vector<RowClash> clashes{{{late.rows, late.begun}, {older_rows, newer.rows}},
                                {{late.begun, late_rows}, {older_rows, newer.begun}}};
  std::erase_if(clashes, [](const RowClash& clash) {
    return clash.late.after >= clash.late.through || clash.newer.after >= clash.newer.through;
  });
  return clashes;
}

bool precedes_gone_rows(const LateFile& late, const Applied& newer) {
  // The times of files are coarse. Within one tick, a renamed log has all its rows, and an early copy has fewer.
  const bool were_later = std::pair(newer.written_ns, newer.gone) > std::pair(late.modified_ns, late.rows);
  // A copy has the time of its last write, and lacks what the log gained after its last read.
  return newer.gone > 0 && (were_later || (newer.gone > late.rows && late.opens_like(newer)));
}

// Names cannot decide between a log's copy and what was written just after its truncation. They do between two files
// that are overwritten together.
bool loses_tie(const LateFile& late, const Applied& own, const Applied& other, bool is_other_queued) {
  if (other.gone == 0 || !late.opens_like(other) || (own.gone > 0 && late.opens_like(own))) return false;
  return is_other_queued || precedes_gone_rows(late, other);
}

bool may_be_copy(const LateFile& late, const Applied& other) {
  return other.begun > late.rows && late.opens_like(other);
}

bool outlasts_its_link(const FolderFile& file, std::int64_t now_ns) {
  return file.is_due || file.rest != Rest::nothing || now_ns - file.stamp.modified_ns < kLingerNs;
}

}  // namespace th::follow
