#include "archive/standby/backlog.h"

#include "archive/image.h"
#include "base/limits.h"
#include "results/restore.h"

namespace th::archive {
namespace {

constexpr std::uint64_t kMostInMemoryBytes = 16_MiB;  // Between two cuts. Steps are made of as much at a time.

std::unexpected<Error> gap(GroupId group, LogIndex after) {
  return fail(Code::corrupt, "log_gap", "the log of group {} has a gap after entry {}", group, after);
}

// Whether the partitions are about to change or drop a table that they have.
bool begins_job(const Catalog& before, const Catalog& after) {
  return std::ranges::any_of(after.table_jobs, [&](const auto& named) {
    const auto& [name, job] = named;
    const auto known = before.table_jobs.find(name);
    const bool is_new = known == before.table_jobs.end() || encode(known->second) != encode(job);
    return is_new && (job.drop || *job.salvages || before.tables.contains(name));
  });
}

template <class Item>
void move_all(std::deque<Item>& from, std::deque<Item>& to) {
  std::ranges::move(std::exchange(from, {}), std::back_inserter(to));
}

// Turns pages into the steps that follow a position.
class StepMaker {
 public:
  explicit StepMaker(const Position& from) : fill_(from.fill), counts_(from.counts) {}

  // Returns whether it took all of the page, which had no command after this epoch then.
  Result<bool> take(LogPage page, Epoch through) {
    if (!counts_.contains(page.group)) return gap(page.group, {});
    Pending& pending = pending_.try_emplace(page.group, step_count::index_of(counts_[page.group])).first->second;
    if (page.after > pending.through) return gap(page.group, pending.through);
    for (LoggedCommand& command : page.commands) {
      if (command.index <= pending.through) continue;
      if (command.epoch > through) return false;
      if (pending.size_bytes > 0 && pending.size_bytes + command.bytes.size() > RestoreStep::kUsualBytes)
        TH_TRY(flush(page.group, pending));
      pending.through = command.index;
      pending.size_bytes += command.bytes.size();
      pending.commands.push_back(std::move(command.bytes));
    }
    pending.through = std::max(pending.through, page.through);
    return true;
  }

  Result<Steps> finish() && {
    for (auto& [group, pending] : pending_) TH_TRY(flush(group, pending));
    return std::move(steps_);
  }

 private:
  struct Pending {
    LogIndex through;
    std::vector<Bytes> commands;
    std::uint64_t size_bytes = 0;
    std::size_t steps = 0;
  };

  Result<> flush(GroupId group, Pending& pending) {
    const std::uint64_t to = step_count::following(fill_, pending.through);
    const std::uint64_t from = std::exchange(counts_[group], to);
    if (from == to) return {};
    steps_.rounds.resize(std::max(steps_.rounds.size(), pending.steps + 1));
    StepSink sink = [&](Bytes body) {
      steps_.rounds[pending.steps++].push_back(leap(group, from, from, to, std::move(body)));
      return Result<>();
    };
    pending.size_bytes = 0;
    if (kind_of(group) == GroupKind::partition) return cut_commands(std::exchange(pending.commands, {}), sink);
    steps_.newest_term =
        std::max(steps_.newest_term, TH_TRY(results::cut_commands(std::exchange(pending.commands, {}), sink)));
    return {};
  }

  const std::uint32_t fill_;
  StepSender::Counts counts_;
  std::map<GroupId, Pending> pending_;
  Steps steps_;
};

}  // namespace

Backlog::Backlog(Env& env) : env_(env), file_name_(fmt::format("backlog-{:016x}", env.loop.random())) {}

Result<> Backlog::add(Segment segment) {
  std::vector<LogPage> of_rows;
  std::vector<LogPage> of_results;
  for (LogPage& page : segment.pages) {
    if (page.group == kCatalogGroup) {
      open_.catalog.push_back(std::move(page));
    } else {
      (kind_of(page.group) == GroupKind::partition ? of_rows : of_results).push_back(std::move(page));
    }
  }
  TH_TRY(keep(of_rows, open_.rows));
  return keep(of_results, open_.results);
}

Result<> Backlog::keep(const std::vector<LogPage>& pages, std::deque<Part>& parts) {
  if (pages.empty()) return {};
  Part part{.bytes = encode(pages)};
  part.size_bytes = part.bytes.size();
  for (const LogPage& page : pages) {
    for (const LoggedCommand& command : page.commands) part.first = std::min(part.first, command.epoch);
  }
  if ((added_bytes_ += part.size_bytes) > kMostInMemoryBytes) {
    if (TH_TRY(env_.disk.free_bytes()) < env_.limits.disk_reserve_bytes + part.size_bytes)
      return fail(Code::disk_full, "disk_full", "node {} has no room for the logs up to the next whole state",
                  env_.self);
    if (!file_) {
      file_ = TH_TRY(env_.disk.open(file_name_, FileSystem::Mode::create));
      TH_TRY(env_.disk.remove(file_name_));
    }
    TH_TRY(file_->write(file_bytes_, part.bytes));
    Bytes().swap(part.bytes);
    part.file = file_;
    part.offset = std::exchange(file_bytes_, file_bytes_ + part.size_bytes);
  }
  parts.push_back(std::move(part));
  return {};
}

Result<std::vector<LogPage>> Backlog::load(const Part& part) {
  if (!part.file) return decode<std::vector<LogPage>>(part.bytes);
  Bytes bytes(part.size_bytes, '\0');
  TH_TRY(part.file->read(part.offset, bytes));
  return decode<std::vector<LogPage>>(bytes);
}

void Backlog::note_point() {
  move_all(open_.catalog, whole_.catalog);
  move_all(open_.rows, whole_.rows);
  move_all(open_.results, whole_.results);
}

Result<Cut> Backlog::next_cut(const Position& from) {
  file_.reset();
  file_bytes_ = added_bytes_ = 0;
  Cut cut{from.primary, from.cursor.catalog_index};
  through_ = kAll;
  CatalogHistory history;
  if (!whole_.catalog.empty()) history.reset(*from.primary);
  while (through_ == kAll && !whole_.catalog.empty()) {
    const LogPage& page = whole_.catalog.front();
    if (page.after > cut.catalog_index) return gap(kCatalogGroup, cut.catalog_index);
    const auto next = std::ranges::upper_bound(page.commands, cut.catalog_index, {}, &LoggedCommand::index);
    if (next == page.commands.end()) {
      cut.catalog_index = std::max(cut.catalog_index, page.through);
      whole_.catalog.pop_front();
      continue;
    }
    TH_TRY(replay(history, {*next}));
    cut.catalog_index = next->index;
    if (history.catalog()->version == cut.primary->version) continue;
    if (begins_job(*cut.primary, *history.catalog())) through_ = next->epoch;
    cut.primary = history.catalog();
  }
  cut.is_last = through_ == kAll;
  due_rows_ = due_of(whole_.rows);
  due_results_ = due_of(whole_.results);
  arrived_.clear();
  return cut;
}

Backlog::Due Backlog::due_of(const std::deque<Part>& parts) const {
  Due due{.end = parts.size()};
  while (due.end > 0 && parts[due.end - 1].first > through_) --due.end;
  return due;
}

Result<Steps> Backlog::next_steps(const Position& from) {
  const bool is_of_rows = due_rows_.at < due_rows_.end;
  Due& due = is_of_rows ? due_rows_ : due_results_;
  std::deque<Part>& parts = is_of_rows ? whole_.rows : whole_.results;
  StepMaker maker(from);
  for (std::uint64_t size_bytes = 0; due.at < due.end && size_bytes < kMostInMemoryBytes;) {
    size_bytes += parts[due.at].size_bytes;
    bool is_spent = true;
    for (LogPage& page : TH_TRY(load(parts[due.at]))) {
      const GroupId group = page.group;
      if (!arrived_.contains(group) && TH_TRY(maker.take(std::move(page), through_))) continue;
      arrived_.insert(group);
      is_spent = false;
    }
    if (is_spent) parts.erase(parts.begin() + static_cast<std::ptrdiff_t>(due.at));
    is_spent ? --due.end : ++due.at;
  }
  Steps steps = TH_TRY(std::move(maker).finish());
  steps.has_more = due_rows_.at < due_rows_.end || due_results_.at < due_results_.end;
  return steps;
}

}  // namespace th::archive
