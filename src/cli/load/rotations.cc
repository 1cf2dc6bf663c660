// How a SourcePlan tells logs apart that open with the same rows.
//
// Only rows make a file new: it lacks some of the last log's. Inodes and times may prove that a file is a loaded one,
// but never that it is not, since editors, rsync and touch leave the same traces as a rotation. So where the rows say
// "the same" and something else speaks for another log, the user is asked.

#include <dirent.h>

#include <numeric>
#include <ranges>

#include "cli/load/source_plan.h"

namespace th::load {
namespace {

// Whether the source's rows were written under this file's name.
bool has_first_name_of(const NamedFile& named, const SourceRecord& source) {
  if (source.origin->first_name != 0) return source.origin->first_name == hash_of_source_name(named.name);
  return retired_name(named.name, source.ticket.id) == retired_name(source.name, source.ticket.id);
}

// Moving and packing keep the time of the last change, though some tools only its seconds.
bool has_time_and_rows_of(const CheckedFile& file, const SourceRecord& record) {
  const std::int64_t now_ns = file.snapshot().origin().modified_ns;
  const std::int64_t then_ns = record.origin->modified_ns;
  return now_ns != 0 && (now_ns == then_ns || now_ns == then_ns - then_ns % std::nano::den) &&
         file.rows() == record.rows && file.begins_with(record).value_or(false);
}

bool is_unchanged(const NamedFile& named) {
  return named.earlier && named.file.snapshot().is(*named.earlier->origin) &&
         has_time_and_rows_of(named.file, *named.earlier);
}

// Records from before level 2, pipes and objects have no origin. Their rows and the choices decide alone.
bool can_be_traced(const NamedFile& named, const SourceRecord& record) {
  return record.origin->inode != 0 && named.file.snapshot().origin().inode != 0;
}

bool is_in_question(const SourceRecord& source) { return source.facts->doubted_rows == source.rows; }

constexpr const char* kAskedBefore = "about which an earlier load has asked";

}  // namespace

// A log comes after the files that its predecessor may have become, and of those the oldest is first.
std::vector<std::size_t> SourcePlan::order_of_files() {
  std::vector<std::size_t> order(files_.size());
  std::iota(order.begin(), order.end(), 0);
  if (choices_.if_changed != IfChanged::rotated) return order;
  std::vector<std::pair<int, std::int64_t>> ranks;
  for (const NamedFile& named : files_) {
    const CheckedFile& file = named.file;
    const auto known = wanted_.find(named.name);
    const std::optional<SourceRecord> source = known != wanted_.end() ? source_of(known->second) : std::nullopt;
    const auto is_later_twin = [&](const NamedFile& other) {
      return other.name != named.name && other.file.run() == file.run() &&
             other.file.snapshot().modified_ns() >= file.snapshot().modified_ns();
    };
    const bool is_log = source && has_first_name_of(named, *source);
    // It keeps its name if it has grown and was then copied.
    const int rank =
        !is_log                                                                                               ? 1
        : file.rows() > source->rows && !is_an_opening(*source) && std::ranges::any_of(files_, is_later_twin) ? 1
                                                                                                              : 2;
    ranks.push_back(file.numbered() ? std::pair(rank, file.snapshot().modified_ns() - (is_log ? 1 : 0))
                                    : std::pair<int, std::int64_t>());
  }
  std::ranges::stable_sort(order, {}, [&ranks](std::size_t at) { return ranks[at]; });
  return order;
}

Result<bool> SourcePlan::add_log(const NamedFile& named) {
  const CheckedFile& file = named.file;
  if (is_unchanged(named)) return false;
  std::optional<SourceRecord> known;
  if (const auto found = wanted_.find(named.name); found != wanted_.end() && found->second.numbers_rows())
    known = found->second;
  std::optional<SourceRecord> source = known ? source_of(*known) : std::nullopt;
  if (known && (!source || source->deleting)) return false;

  const bool is_log = source && has_first_name_of(named, *source);
  if (const std::optional<SourceRecord> proven = TH_TRY(proven_source(named));
      proven && !(is_log && proven->ticket.id == source->ticket.id)) {
    if (known && source) TH_TRY(vacate(named, *known, &*source));
    if (!new_ids_.contains(proven->ticket.id)) new_logs_.erase(named.name);
    TH_TRY(go_on_with(named, *proven));
    return true;
  }
  if (!known || !source || !can_be_traced(named, *known) || !TH_TRY(file.begins_with(*known))) return false;
  if (is_log) {
    if (has_moved_on(named, stored_.contains(named.name) ? stored_.at(named.name) : *known) && named.earlier &&
        !file.snapshot().is(*known->origin))
      return overtaken(named);
    const Answer answer = TH_TRY(judge_log(named, *known, *source));
    if (answer == Answer::none) return false;
    if (answer == Answer::same_log) {
      TH_TRY(go_on_with(named, *source));
      return true;
    }
  } else if ((choices_.if_alike != IfAlike::copy && !is_an_opening(*source)) ||
             (file.snapshot().is(*known->origin) && source->rows > known->rows &&
              choices_.answer_for(named.name) == Answer::none)) {
    return false;
  }
  // Each rotation gives a name such as a.csv.1 to another log, so that name proves nothing.
  TH_TRY(vacate(named, *known, &*source));
  TH_TRY(add_unknown(named, is_log ? source : std::nullopt, is_log));
  return true;
}

Result<> SourcePlan::vacate(const NamedFile& named, const SourceRecord& known, SourceRecord* source) {
  const auto stored = stored_.find(known.name);
  if (stored == stored_.end() || has_moved_on(named, stored->second)) return overtaken(named);
  if (!named.file.can_send_all()) return fail(Code::conflict, kNeedsAllRows, "{} is a new log", named.file.path());
  if (source != nullptr && has_first_name_of(named, *source)) new_logs_.insert(named.name);
  // The old file may yet come under another name, so its record stays.
  if (source != nullptr && !known.copy_of) retire(*source);
  forget(named.name);
  return {};
}

Result<std::optional<SourceRecord>> SourcePlan::proven_source(const NamedFile& named) {
  const CheckedFile& file = named.file;
  std::set<std::string> names = names_alike(file);
  if (choices_.if_alike != IfAlike::copy || !file.can_send_all() || names.empty()) return std::nullopt;
  std::optional<SourceRecord> best;
  const auto repeats_a_short_copy = [&](const SourceRecord& record) {
    return record.copy_of && file.run() == RowRun{record.rows, record.hash} && !named.earlier &&
           record.rows < source_of(record).value_or(record).rows &&
           !is_an_opening({.ticket = record.ticket,
                           .first_row = file.first_row(kMaxColumns),
                           .rows = record.rows,
                           .hash = record.hash});
  };
  const auto consider = [&](const SourceRecord& record) -> Result<> {
    const bool is_equal = has_time_and_rows_of(file, record) || repeats_a_short_copy(record);
    if (!is_equal && (record.copy_of || !file.snapshot().is(*record.origin))) return {};
    std::optional<SourceRecord> source = source_of(record);
    if (!source || !source->numbers_rows() || source->deleting) return {};
    // A log that is truncated, or a file that is copied over, keeps its inode for other rows.
    const bool has_stayed =
        has_first_name_of(named, *source) || (named.earlier && file.snapshot().is(*named.earlier->origin));
    if (!is_equal && (has_stayed || !TH_TRY(file.begins_with(record)))) return {};
    if (!best || likeness(*source, file) > likeness(*best, file)) best = std::move(source);
    return {};
  };
  for (const std::string& name : names) TH_TRY(consider(wanted_.at(name)));
  for (const auto& [name, record] : stored_) {
    if (record.copy_of) TH_TRY(consider(record));
  }
  return best;
}

Result<Answer> SourcePlan::judge_log(const NamedFile& named, const SourceRecord& known, const SourceRecord& source) {
  const CheckedFile& file = named.file;
  const Snapshot& now = file.snapshot();
  if (has_time_and_rows_of(file, known) || has_time_and_rows_of(file, source)) return Answer::none;
  const bool is_later = now.modified_ns() >= source.origin->modified_ns;
  const bool is_another_file = !now.is(*known.origin) && !now.is(*source.origin);
  const bool follows_it = is_later && is_another_file && (source.origin->renamed || lies_beside(named, *source.origin));
  if (TH_TRY(file.begins_with(source))) {
    const bool may_be_new = now.replaces(*known.origin, known.bytes.size_bytes) ||
                            copied_by_answer_.contains(source.hash) || has_moved_away(named, known, source);
    if (!follows_it && !(may_be_new && is_an_opening(source)))
      return is_another_file && is_in_question(source) ? ask(named, source, kAskedBefore) : Answer::none;
    // A copy of it may have been found to be a new log.
    for (const std::string& name : names_alike(file)) {
      const SourceRecord& other = wanted_.at(name);
      if (other.numbers_rows() && !other.copy_of && other.rows > source.rows && !has_first_name_of(named, other) &&
          other.origin->modified_ns > source.origin->modified_ns && TH_TRY(file.begins_with(other)))
        return Answer::new_log;
    }
    const Answer answer = TH_TRY(ask(named, source, follows_it ? "whose file has been moved or packed" : kOpensOthers));
    // A source that was first loaded as a.csv.1 has moved on, so this file may be the copy of an equal, later log.
    if (answer == Answer::same_log && follows_it && file.rows() == source.rows) copied_by_answer_.insert(source.hash);
    return answer;
  }
  // A copy has outgrown it.
  if (follows_it || choices_.answer_for(named.name) == Answer::new_log) return Answer::new_log;
  if (!is_later) return Answer::none;
  for (const NamedFile& other : files_) {
    if (other.file.run() == RowRun{source.rows, source.hash} && other.file.can_send_all() &&
        TH_TRY(other.file.start(file.rows(), kMaxColumns)) != file.run())
      return Answer::new_log;
  }
  if (!file.may_be_start_of(source)) return Answer::none;
  return ask(named, source,
             file.rows() > known.rows ? "and it has grown, but not to that length" : "and it was written after them");
}

Result<const SourceRecord*> SourcePlan::choose_log(const NamedFile& named, const SourceRecord& longest,
                                                   std::span<const SourceRecord* const> alike, bool is_next_log) {
  if (choices_.if_changed != IfChanged::rotated || !can_be_traced(named, longest)) return &longest;
  const auto goes_on = [&](const NamedFile& other) {
    return other.file.rows() > longest.rows && other.file.begins_with(longest).value_or(false);
  };
  const SourceRecord* missing = nullptr;
  for (const SourceRecord* source : alike) {
    if (missing == nullptr && may_be_missing(*source) && TH_TRY(named.file.begins_with(*source))) missing = source;
  }
  const char* why = nullptr;
  if (missing != nullptr && missing != &longest) {
    why = "and also with those of a log that it may go on from";
  } else if (is_an_opening(longest)) {
    why = kOpensOthers;
  } else if (longest.origin->renamed && std::ranges::any_of(files_, goes_on) && is_here(longest)) {
    why = "whose file has been rotated without any more";
  } else if (new_logs_.contains(named.name) && named.earlier &&
             longest.origin->modified_ns < named.earlier->origin->modified_ns && is_here(longest)) {
    why = "which is older than the last log of this name";
  } else if (is_in_question(longest)) {
    why = kAskedBefore;
  } else if (is_here(longest)) {
    trusted_starts_.push_back(longest);
  }
  if (why == nullptr || TH_TRY(ask(named, longest, why)) == Answer::same_log) return &longest;
  return missing != &longest && !is_next_log ? missing : nullptr;
}

bool SourcePlan::is_earlier_log(const NamedFile& named, const SourceRecord& predecessor, const SourceRecord& source) {
  // No rotation puts a copy where its original was written.
  if (has_first_name_of(named, source)) return true;
  return can_be_traced(named, source) && source.origin->modified_ns <= predecessor.origin->modified_ns &&
         (is_an_opening(source) || named.file.parts_from(source) || named.file.may_be_start_of(predecessor));
}

Result<Answer> SourcePlan::ask(const NamedFile& named, const SourceRecord& source, std::string_view why) {
  const Answer answer = choices_.answer_for(named.name);
  if (answer == Answer::same_log && !has_first_name_of(named, source)) copied_by_answer_.insert(source.hash);
  if (answer != Answer::none) return answer;
  if (named.file.rows() >= source.rows) keep_question(source);
  return refuse(named,
                "it {0} {1} rows of the source {2}, {3}. If those are the same rows, as in a copy or a file that has "
                "grown, run this command again with "
                "--same-log={4}. If they only look the same, as in another log that opens alike, run "
                "it again with --new-log={4}",
                named.file.rows() < source.rows ? "may be a beginning of the" : "begins with all", source.rows,
                shell_word(source.name), why, shell_word(named.name));
}

void SourcePlan::keep_question(const SourceRecord& source) {
  for (const auto& [name, stored] : stored_) {
    if (stored.copy_of || stored.ticket.id != source.ticket.id || stored.rows != source.rows) continue;
    SourceRecord marked = stored;
    marked.facts.set(level_, &LoadFacts::doubted_rows, stored.rows);
    if (marked != stored) open_question_ = {stored, marked};
  }
}

bool SourcePlan::find_more_openings() {
  const std::size_t known = openings_.size();
  for (const SourceRecord& start : trusted_starts_) {
    // A record has only short beginnings, and a file all.
    const auto opens_another_log = [&](std::size_t at) {
      const CheckedFile& file = files_[at].file;
      const std::optional<std::string>& name = of_files_[at];
      return name && wanted_.at(*name).ticket.id != start.ticket.id &&
             file.first_row(start.columns) == start.first_row && file.begins_with(start).value_or(false);
    };
    if (is_an_opening(start) || std::ranges::any_of(std::views::iota(0UZ, files_.size()), opens_another_log))
      openings_.insert(start.hash);
  }
  return openings_.size() > known;
}

bool SourcePlan::is_an_opening(const SourceRecord& source) {
  if (openings_.contains(source.hash)) return true;
  return std::ranges::any_of(by_first_row_[source.first_row], [&](const std::string& name) {
    const SourceRecord& other = wanted_.at(name);
    const std::vector<std::uint32_t>& opening = other.facts->opening;
    if (!other.numbers_rows() || other.copy_of || other.ticket.id == source.ticket.id) return false;
    return source.rows == 1 || (other.rows == source.rows && other.hash == source.hash) ||
           (source.rows - 1 < opening.size() && opening[source.rows - 1] == static_cast<std::uint32_t>(source.hash));
  });
}

bool SourcePlan::lies_beside(const NamedFile& named, const FileOrigin& origin) {
  // An inode is used again, and --source may be given to one file after another.
  if (origin.born_ns == 0 || name_of({}, named.file.path()) != named.name) return false;
  const std::filesystem::path folder = std::filesystem::path(named.name).parent_path();
  const auto [listed, is_new] = inodes_.try_emplace(folder);
  if (const std::unique_ptr<DIR, int (*)(DIR*)> entries(is_new ? opendir(folder.c_str()) : nullptr, closedir);
      entries) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread has this stream.
    while (const dirent* entry = readdir(entries.get())) listed->second[entry->d_ino] = folder / entry->d_name;
  }
  const auto found = listed->second.find(origin.inode);
  std::error_code ignored;
  if (found == listed->second.end() || !std::filesystem::is_regular_file(found->second, ignored)) return false;
  const Result<Snapshot> file = Snapshot::take(found->second);
  return file && file->is(origin);
}

bool SourcePlan::has_moved_away(const NamedFile& named, const SourceRecord& known, const SourceRecord& source) {
  return has_first_name_of(named, source) && (source.inode != 0 || source.rows > known.rows);
}

bool SourcePlan::is_here(const SourceRecord& source) const {
  return std::ranges::any_of(files_, [&](const NamedFile& other) { return has_time_and_rows_of(other.file, source); });
}

bool SourcePlan::may_be_missing(const SourceRecord& source) const {
  const auto has_its_place = [&source](const NamedFile& other) {
    return other.earlier && other.earlier->ticket.id == source.ticket.id && has_first_name_of(other, source);
  };
  return source.inode == 0 && std::ranges::any_of(files_, has_its_place) && !is_here(source);
}

SourcePlan::Likeness SourcePlan::likeness(const SourceRecord& source, const CheckedFile& file) {
  return {source.rows, file.snapshot().is(*source.origin), source.origin->modified_ns, source.position > 0};
}

void SourcePlan::note_origin(SourceRecord& source, const NamedFile& named) const {
  const CheckedFile& file = named.file;
  if (file.rows() < source.rows) return;
  // A log whose copy was loaded first has got the name of that.
  const auto is_its_copy = [&](const NamedFile& other) {
    return has_first_name_of(other, source) && is_unchanged(other);
  };
  if ((new_logs_.contains(named.name) || file.rows() > source.rows) && !has_first_name_of(named, source) &&
      (new_ids_.contains(source.ticket.id) || std::ranges::any_of(files_, is_its_copy)))
    source.origin.set(level_, &FileOrigin::first_name, hash_of_source_name(named.name));
  if (has_first_name_of(named, source)) {
    if (file.rows() > source.rows) source.inode = 0;
    FileOrigin origin = file.snapshot().origin();
    origin.first_name = source.origin->first_name;
    return source.origin.set(level_, origin);
  }
  if (source.inode == 0) source.inode = file.snapshot().inode();
  const auto is_in_place = [&source](const NamedFile& other) {
    return has_first_name_of(other, source) && other.file.snapshot().is(*source.origin);
  };
  if ((file.packed() ? !is_unchanged(named) : file.snapshot().is(*source.origin)) &&
      std::ranges::none_of(files_, is_in_place))
    source.origin.set(level_, &FileOrigin::renamed, true);
  if (file.rows() > source.rows) source.origin.set(level_, &FileOrigin::modified_ns, file.snapshot().modified_ns());
}

}  // namespace th::load
