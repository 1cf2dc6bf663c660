#include "cli/load/source_plan.h"

#include "cli/load/progress.h"
#include "os/secret.h"

namespace th::load {
namespace {

template <class... Arguments>
std::unexpected<Error> refuse(const NamedFile& named, fmt::format_string<Arguments...> why, Arguments&&... arguments) {
  return fail(Code::conflict, "ambiguous_source", "{}: {}. Nothing was stored", title_of(named.file.path()),
              fmt::format(why, std::forward<Arguments>(arguments)...));
}

bool has_moved_on(const NamedFile& named, const SourceRecord& now) {
  return !named.earlier || named.earlier->ticket != now.ticket || named.earlier->rows != now.rows;
}

}  // namespace

SourceTicket new_ticket() { return {strong_hash(make_secret()) | 1U, 1}; }

std::string spell_options(const Query& options) {
  std::vector<std::string> flags;
  for (const auto& [name, value] : options)
    flags.push_back(fmt::format("{}{}{}", flag_of(name), value.empty() ? ' ' : '=', shell_word(value)));
  return flags.empty() ? "no options" : fmt::to_string(fmt::join(flags, " "));
}

SourcePlan::SourcePlan(const SourceRecords& stored, Choices choices) : choices_(choices) {
  for (const SourceRecord& record : stored) {
    stored_[record.name] = record;
    want(record);
  }
}

void SourcePlan::want(const SourceRecord& record) {
  SourceRecord& entry = wanted_[record.name];
  by_first_row_[entry.first_row].erase(record.name);
  by_first_row_[record.first_row].insert(record.name);
  entry = record;
}

Result<> SourcePlan::add(const NamedFile& named) {
  of_files_.emplace_back();
  if (named.file.rows() == 0) return {};
  if (!named.file.numbered()) return add_keyed(named);
  const auto known = wanted_.find(named.name);
  if (known == wanted_.end() || !known->second.numbers_rows()) return add_unknown(named, 0);
  return add_known(named, known->second);
}

Result<> SourcePlan::add_keyed(const NamedFile& named) {
  if (named.made_up_name) return {};
  SourceRecord record{named.name};
  if (const auto known = wanted_.find(named.name); known != wanted_.end()) record = known->second;
  if (record.numbers_rows()) return {};  // The rows that it stands for still need it.
  const SourceRecord before = record;
  named.file.describe(record);
  if (before.rows > 0 && TH_TRY(named.file.needs_options_of(before))) {
    return refuse(named,
                  "its first {} rows were loaded under other options ({}), and would now get other keys and be stored "
                  "twice. Delete them first, with `tallyhost table delete --rows` and the file and options of that "
                  "time. If they are gone or may stay, run `tallyhost source forget` for {}",
                  before.rows, spell_options(before.options), shell_word(before.name));
  }
  if (record != before) {
    ++record.ticket.generation;
    record.position = 0;
  }
  want(record);
  of_files_.back() = named.name;
  return {};
}

Result<> SourcePlan::add_known(const NamedFile& named, SourceRecord known) {
  const CheckedFile& file = named.file;
  if (!known.deleting && TH_TRY(file.begins_with(known))) {
    go_on_with(file, std::move(known));
    return {};
  }
  const auto stored = stored_.find(known.name);
  if (stored == stored_.end() || has_moved_on(named, stored->second))
    return refuse(named, "another command has changed its source while it was being read; load it again");
  if (choices_.if_changed == IfChanged::edited) {
    if (std::ranges::count(of_files_, known.name) > 0)
      return refuse(named, "another file of this load is a copy of the rows that it would replace; load it by itself");
    replaced_.insert(known.name);
    return add_unknown(named, known.ticket.id);
  }
  if (known.deleting) {
    return refuse(named,
                  "the deletion of its source has begun and not ended. Let it end, or finish it with `tallyhost table "
                  "delete TABLE --source={}`",
                  shell_word(known.name));
  }
  if (TH_TRY(file.needs_options_of(known))) {
    return refuse(
        named,
        "its first {} rows were loaded under other options ({}), and now read otherwise. Give those options, or "
        "give --if-changed=edited to replace the stored rows",
        known.rows, spell_options(known.options));
  }
  if (choices_.if_changed == IfChanged::refuse) {
    return refuse(
        named,
        "it does not begin with the {} rows that were loaded as {}. If it is a new file under the old name, give "
        "--if-changed=rotated, which keeps those rows and adds all of these. If it corrects them, give "
        "--if-changed=edited, which replaces them",
        known.rows, shell_word(known.name));
  }
  if (known.position < known.rows && std::ranges::count(of_files_, known.name) == 0) {
    print_note(fmt::format("{}: the last load of the file that had this name did not end; load it with --if-alike=copy",
                           title_of(file.path())));
  }
  // The old file may yet come under another name, so its record stays.
  by_first_row_[known.first_row].erase(known.name);
  wanted_.erase(known.name);
  known.name = fmt::format("{}@{:016x}", named.name, known.ticket.id);
  std::ranges::replace(of_files_, std::optional(named.name), std::optional(known.name));
  retired_.insert(known.name);
  want(known);
  return add_unknown(named, known.ticket.id);
}

Result<> SourcePlan::add_unknown(const NamedFile& named, std::uint64_t predecessor) {
  const CheckedFile& file = named.file;
  const SourceRecord* alike = nullptr;
  const SourceRecord* original = nullptr;
  std::set<std::string> rivals;
  // The user has said what an edited file is.
  if (choices_.if_alike != IfAlike::other && !replaced_.contains(named.name)) {
    for (const std::uint64_t first_row : file.first_rows()) rivals.merge(std::set(by_first_row_[first_row]));
  }
  for (const std::string& name : rivals) {
    const SourceRecord& other = wanted_.at(name);
    if (!other.numbers_rows() || other.ticket.id == predecessor) continue;
    alike = &other;
    if (!other.deleting && (original == nullptr || other.rows > original->rows) && TH_TRY(file.begins_with(other)))
      original = &other;
  }
  if (original != nullptr && choices_.if_alike == IfAlike::copy) {
    go_on_with(file, *original);
    return {};
  }
  if (original != nullptr) {
    return refuse(
        named,
        "it begins with all {} rows of the source {}. If it is a copy of that, give --if-alike=copy, which sends "
        "only what it has more. If its rows are others that look the same, give --if-alike=other",
        original->rows, shell_word(original->name));
  }
  if (alike != nullptr) {
    return refuse(
        named,
        "it has the first row of the source {0}, but not all of its {1} rows. If its rows are others, as from "
        "another till, give --if-alike=other. If it corrects that source, give --source={0} "
        "--if-changed=edited. An earlier copy needs no load",
        shell_word(alike->name), alike->rows);
  }
  if (choices_.if_alike != IfAlike::other && by_first_row_[file.first_row(kMaxColumns)].empty())
    unrivalled_.insert(named.name);
  SourceRecord record{named.name, new_ticket()};
  file.describe(record);
  want(record);
  of_files_.back() = named.name;
  return {};
}

void SourcePlan::go_on_with(const CheckedFile& file, SourceRecord source) {
  file.describe(source);
  if (choices_.resend) {
    ++source.ticket.generation;
    source.position = source.adopted_rows;
  }
  want(source);
  of_files_.back() = source.name;
}

std::vector<std::optional<SourceRecord>> SourcePlan::sources() const {
  std::vector<std::optional<SourceRecord>> sources;
  for (const std::optional<std::string>& name : of_files_)
    sources.push_back(name ? std::optional(wanted_.at(*name)) : std::nullopt);
  return sources;
}

SourceRecords SourcePlan::replaced() const {
  SourceRecords records;
  for (const std::string& name : replaced_) records.push_back(stored_.at(name));
  return records;
}

// If only the first of them are made, no source has lost its record, and no file of this load is another's rival.
std::vector<SourceChange> SourcePlan::changes() const {
  std::multimap<int, SourceChange> ranked;
  for (const auto& [name, record] : wanted_) {
    SourceChange change{.wanted = record, .starts_like_no_other = unrivalled_.contains(name)};
    if (const auto stored = stored_.find(name); stored != stored_.end()) change.expected = stored->second;
    const int rank = retired_.contains(name) ? 0 : change.starts_like_no_other ? 1 : 2;
    if (change.expected != change.wanted) ranked.emplace(rank, std::move(change));
  }
  std::vector<SourceChange> changes;
  for (auto& [rank, change] : ranked) changes.push_back(std::move(change));
  for (const auto& [name, record] : stored_) {
    if (!wanted_.contains(name)) changes.push_back({.expected = record});
  }
  return changes;
}

}  // namespace th::load
