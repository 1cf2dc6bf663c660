#include "base/hash.h"
#include "replica/engine.h"
#include "replica/stamp.h"

namespace th {
namespace {

constexpr Duration kLongestRound = 10s;  // Of a reader that is at work.

// A page whose entries have yet to be loaded.
struct Draft {
  LogPage page;
  replica::Run run;
  std::uint64_t known_sum = 0;  // If given, the run begins with the entry that the reader has already.
};

// A stamp has the time in microseconds, so the start of an entry tells it from any other.
std::uint64_t sum_of(const raft::Entry& entry) {
  return checksum(std::string_view(*entry.payload).substr(0, replica::kStampBytes), entry.term.value) | 1U;
}

replica::ReadMark& mark_of(replica::Replica& replica, const LogCursor& cursor) {
  return *cursor.is_of_backup ? replica.backup_mark : replica.archive_mark;
}

// A reader is at work if it has moved on, or has all that its last read offered. One that cannot store what it reads is
// not. One that is still storing says so by asking for nothing. Returns whether this is the archive's next reading.
bool note_reader(replica::Groups& groups, const std::vector<LogCursor>& cursors, bool asks_nothing, Instant now) {
  std::vector<std::pair<replica::ReadMark*, LogIndex>> read;
  bool has_moved = false;
  bool has_all = true;
  for (const LogCursor& cursor : cursors) {
    replica::Replica* replica = groups.find(cursor.group);
    if (replica == nullptr || !cursor.after) continue;
    const replica::ReadMark* mark = read.emplace_back(&mark_of(*replica, cursor), *cursor.after).first;
    has_moved = has_moved || cursor.after > mark->after;
    has_all = has_all && cursor.after >= mark->through;
  }
  if (!has_moved && !has_all && !asks_nothing) return false;
  for (const auto& [mark, after] : read) {
    mark->until = now + kLongestRound;
    // As without a majority. Slower writes to the other groups would not help it.
    if (has_moved) mark->is_stuck = after == mark->after && after < mark->through;
  }
  return (has_moved || has_all) && !asks_nothing && !read.empty() && !*cursors.front().is_of_backup;
}

// Of the entry after the cursor, or zero if the log lacks it.
std::uint64_t unread_segment(const replica::Replica* replica, const LogCursor& cursor) {
  if (replica == nullptr || !cursor.after) return 0;
  const raft::Log& log = replica->raft.log();
  const bool has_next = *cursor.after >= log.base().index && *cursor.after < log.last_index();
  return has_next ? log.at(cursor.after->next()).place.segment : 0;
}

Result<Draft> draft(replica::Replica* replica, const LogCursor& cursor, Instant now, std::uint64_t& left_bytes) {
  if (replica == nullptr || replica->raft.state().set_aside)
    return fail(Code::unavailable, "no_copy", "group {} has left this node", cursor.group);
  const raft::Log& log = replica->raft.log();
  const replica::EarlierEntries& earlier = replica->earlier;
  const LogIndex commit = replica->raft.commit();
  const LogIndex after = cursor.after.value_or(commit);
  const bool is_early = after < log.base().index;
  if (after > commit || (is_early && (after < earlier.after || after >= earlier.last())))
    return fail(Code::expired, "log_cut", "the log of group {} no longer has entry {}", cursor.group, after.next());
  replica::ReadMark& mark = mark_of(*replica, cursor);
  if (cursor.after || now >= mark.until) mark.after = after;
  replica::Run run{cursor.group, after.next()};
  const bool is_in_log = after > log.base().index;
  const bool compares = cursor.sum != 0 && (is_in_log || (after > earlier.after && after <= earlier.last()));
  if (compares) run = {cursor.group, after, {is_in_log ? log.at(after) : earlier.at(after)}};
  LogIndex last = after;
  while (last < (is_early ? earlier.last() : commit) && left_bytes > 0) {
    const raft::Entry& entry = is_early ? earlier.at(last.next()) : log.at(last.next());
    left_bytes -= std::min(left_bytes, entry.size_bytes + raft::Log::kEntryOverheadBytes);
    run.entries.push_back(entry);
    last = last.next();
  }
  mark.through = last;
  return Draft{{cursor.group, after, last, {}, last == commit}, std::move(run), compares ? cursor.sum : 0};
}

// Stamps never fall within a log, so the first that is too late ends the page.
Result<LogPage> fill(const replica::Store& store, Result<Draft> drafted, Epoch through) {
  auto [page, run, known_sum] = TH_TRY(std::move(drafted));
  TH_TRY(store.load(run));
  if (known_sum != 0 && sum_of(run.entries.front()) != known_sum)
    return fail(Code::expired, "log_cut", "the log of group {} has gone back in time", page.group);
  LogIndex index = page.after;
  for (const raft::Entry& entry : std::span(run.entries).subspan(known_sum != 0 ? 1 : 0)) {
    index = index.next();
    const Command command = entry.is_membership ? Command() : replica::unstamp(index, *entry.payload);
    if (command.epoch > through) {
      page.through = raft::before(index);
      page.complete = true;
      break;
    }
    page.sum = sum_of(entry);
    if (!command.bytes.empty())
      page.commands.push_back({index, command.epoch, replica::stamped_time_us(*entry.payload), Bytes(command.bytes)});
  }
  return std::move(page);
}

}  // namespace

void Replicas::read_logs(const std::vector<LogCursor>& cursors, Epoch through, std::uint64_t most_bytes,
                         Fn<void(std::vector<Result<LogPage>>)> done) {
  const bool has_progressed =
      note_reader(parts_->groups, cursors, /*asks_nothing=*/through == Epoch(), parts_->env.loop.now());
  // The oldest entries go first, or a busy group would keep the reader from the others until the log is cut.
  std::multimap<std::uint64_t, std::size_t> by_age;
  for (const LogCursor& cursor : cursors)
    by_age.emplace(unread_segment(parts_->groups.find(cursor.group), cursor), by_age.size());
  std::vector<Result<Draft>> drafts(cursors.size());
  std::uint64_t left_bytes = most_bytes;
  for (const auto& [segment, at] : by_age)
    drafts[at] = draft(parts_->groups.find(cursors[at].group), cursors[at], parts_->env.loop.now(), left_bytes);
  if (has_progressed) parts_->checkpoints.archive_pace().note_read(most_bytes - left_bytes);
  replica::Store& store = parts_->store;
  offload(
      parts_->env, Pool::storage,
      [&store, through, drafts = std::move(drafts)]() mutable {
        std::vector<Result<LogPage>> pages;
        for (Result<Draft>& each : drafts) pages.push_back(fill(store, std::move(each), through));
        return pages;
      },
      [&store, pin = store.pin(), done = std::move(done)](std::vector<Result<LogPage>> pages) mutable {
        store.unpin(pin);
        done(std::move(pages));
      });
}

}  // namespace th
