#include "cli/load/source_plan.h"

#include "cli/load/progress.h"
#include "os/net/secret.h"

namespace th::load {
namespace {

std::unexpected<Error> orphaned(const NamedFile& named) {
  return refuse(named,
                "it was a copy of a source that has been deleted, replaced or forgotten. To load it as a new one, "
                "first run `tallyhost source forget` for {}",
                shell_word(named.name));
}

// It has no first row, so that only sources are found by theirs.
SourceRecord as_copy(SourceRecord source, std::string name) {
  return {.name = std::move(name),
          .ticket = {source.ticket.id},
          .options = std::move(source.options),
          .columns = source.columns,
          .rows = source.rows,
          .hash = source.hash,
          .position = source.rows,
          .copy_of = std::move(source.name),
          .bytes = source.bytes,
          .origin = source.origin};
}

template <class Choice>
void add_choice(CLI::App& command, const char* flag, Choice& target, std::map<std::string, Choice> choices,
                const char* help) {
  command
      .add_option_function<std::string>(
          flag, [&target, choices](const std::string& word) { target = choices.at(word); }, help)
      ->check(CLI::IsMember(choices))
      ->group("Rows without a key");
}

}  // namespace

void Choices::add_flags(CLI::App& command) {
  add_choice(command, "--if-changed", if_changed, {{"rotated", IfChanged::rotated}, {"edited", IfChanged::edited}},
             "For a file that no longer begins with its loaded rows: keep those, or replace them");
  add_choice(command, "--if-alike", if_alike, {{"copy", IfAlike::copy}, {"other", IfAlike::other}},
             "For a new file with the first row of a loaded one: send only what it has more, or all");
  const auto add_answer = [&](const char* flag, Answer answer, const char* help) {
    const auto take = [this, answer](const std::vector<std::string>& paths) {
      for (const std::string& path : paths) {
        if (answers.try_emplace(name_of({}, path).value_or(path), answer).first->second != answer)
          throw CLI::ValidationError("give --same-log or --new-log for " + path + ", not both");
      }
    };
    command.add_option_function<std::vector<std::string>>(flag, take, help)
        ->allow_extra_args(false)
        ->type_name("FILE")
        ->group("Rows without a key");
  };
  add_answer("--same-log", Answer::same_log, "If this file is in doubt: its first rows are the loaded ones");
  add_answer("--new-log", Answer::new_log, "If this file is in doubt: its first rows only look like the loaded ones");
  command.add_flag("--some-gone", some_gone, "After declare-lost: go on although loaded rows are missing");
}

Result<bool> is_new_under_its_name(const NamedFile& named) {
  return named.file.rows() > 0 && !(named.earlier && TH_TRY(named.file.begins_with(*named.earlier)));
}

Result<> check_keys_unchanged(const NamedFile& named, const SourceRecord& before) {
  const CheckedFile& file = named.file;
  if (!file.parquet() || before.numbers_rows() || before.rows != file.rows() || before.options != file.options() ||
      sum_of(before.bytes) != sum_of(file.bytes()) || TH_TRY(file.begins_with(before)))
    return {};
  // Under a --source name, equal bytes may be another partition's file.
  if (name_of({}, file.path()) != named.name) return {};
  return fail(Code::conflict, "ambiguous_source",
              "{}: it has the bytes that were loaded, but its {} rows now get other keys, as when an earlier release "
              "read a folder's time in another zone. Delete the stored rows as `tallyhost table rows` prints them, and "
              "run `tallyhost source forget` for {} if it is still listed. Nothing was changed",
              title_of(file.path()), before.rows, shell_word(before.name));
}

SourceTicket new_ticket() { return {strong_hash(make_secret()) | 1U, 1}; }

std::string spell_options(const Query& options) {
  std::vector<std::string> flags;
  for (const auto& [name, value] : options)
    flags.push_back(fmt::format("{}{}{}", flag_of(name), value.empty() ? ' ' : '=', shell_word(value)));
  return flags.empty() ? "no options" : fmt::to_string(fmt::join(flags, " "));
}

std::unexpected<Error> SourcePlan::overtaken(const NamedFile& named) {
  auto refusal = refuse(named, "another command has changed its source while it was being read; load it again");
  refusal.error().reason = kSourceChanged;
  return refusal;
}

std::unexpected<Error> SourcePlan::may_be_a_copy(const NamedFile& named, const SourceRecord& source) {
  return refuse(
      named,
      "it begins with all {} rows of the source {}. If it is a copy of that, give --if-alike=copy, which sends "
      "only what it has more. If its rows are others that look the same, give --if-alike=other",
      source.rows, shell_word(source.name));
}

bool SourcePlan::has_moved_on(const NamedFile& named, const SourceRecord& now) {
  return !named.earlier || named.earlier->ticket != now.ticket || named.earlier->rows != now.rows;
}

SourcePlan::SourcePlan(const SourceRecords& stored, Choices choices, const RemoteTable& table, const TextEnds& ends)
    : choices_(std::move(choices)), level_(table.level()), rescues_(table.rescues()), ends_(&ends) {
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

Result<> SourcePlan::add_all(std::span<const NamedFile> files) {
  files_ = files;
  of_files_.resize(files.size());
  for (SourcePlan blank = *this;; *this = blank) {
    for (const std::size_t at : order_of_files()) {
      at_ = at;
      TH_TRY(add(files[at]));
    }
    if (!find_more_openings()) return {};
    blank.openings_ = openings_;
  }
}

Result<> SourcePlan::add(const NamedFile& named) {
  const auto known = wanted_.find(named.name);
  if (known != wanted_.end() && known->second.feed) return refuse(named, "its --source names one that is followed");
  const bool is_known = known != wanted_.end() && known->second.numbers_rows();
  // A log has no rows just after its rotation, and nothing is in doubt then.
  if (named.file.rows() == 0)
    return is_known && choices_.if_changed == IfChanged::edited ? add_changed(named, auto(known->second)) : Result<>();
  if (!named.file.numbered()) return add_keyed(named);
  if (choices_.if_changed == IfChanged::rotated && TH_TRY(add_log(named))) return {};
  return is_known ? add_known(named, auto(known->second)) : add_unknown(named, std::nullopt, /*is_next_log=*/false);
}

Result<> SourcePlan::add_keyed(const NamedFile& named) {
  if (TH_TRY(is_new_under_its_name(named))) TH_TRY(check_other_readings(named));
  if (named.made_up_name) return {};
  SourceRecord record{named.name};
  if (const auto known = wanted_.find(named.name); known != wanted_.end()) record = known->second;
  if (record.numbers_rows()) return {};  // The rows that it stands for still need it.
  const SourceRecord before = record;
  named.file.describe(record, level_);
  if (const Snapshot& file = named.file.snapshot(); choices_.follows || record != before) {
    record.inode = file.inode();
    record.origin.set(level_, {file.modified_ns(), file.born_ns(), before.origin->first_name});
  }
  if (before.rows > 0 && TH_TRY(named.file.needs_options_of(before))) {
    return refuse(named,
                  "its first {} rows were loaded under other options ({}), and would now get other keys and be stored "
                  "twice. Delete them first, with `tallyhost table delete --rows` and the file and options of that "
                  "time. If they are gone or may stay, run `tallyhost source forget` for {}",
                  before.rows, spell_options(before.options), shell_word(before.name));
  }
  TH_TRY(check_keys_unchanged(named, before));
  if (before.bytes.ends_in_a_row && record.rows >= before.rows && !TH_TRY(named.file.begins_with(before)) &&
      TH_TRY(named.file.has_bytes_of(before))) {
    return refuse(named,
                  "its row {} was loaded before its writer had finished the line, and is stored under half of its key. "
                  "Delete that row, and run `tallyhost source forget` for {}",
                  before.rows, shell_word(before.name));
  }
  if (choices_.follows) {
    TH_TRY(resume_keyed(named, before, record));
  } else {
    TH_TRY(reload_keyed(named, before, record));
  }
  take_turn(before, record);
  want(record);
  of_files_[at_] = named.name;
  return {};
}

Result<> SourcePlan::add_known(const NamedFile& named, const SourceRecord& known) {
  const std::optional<SourceRecord> source = source_of(known);
  if ((source && source->deleting) || !TH_TRY(named.file.begins_with(known))) return add_changed(named, known);
  if (!source) return orphaned(named);
  if (!choices_.resend && (source->facts->unstored_hash != 0 || TH_TRY(named.file.unstored_hash(known)) != 0)) {
    if (choices_.if_changed == IfChanged::edited) return add_changed(named, known);
    print_note(
        fmt::format("{}: its loaded rows have values in a new column. To store those, load it with --resend "
                    "--on-conflict=replace",
                    title_of(named.file.path())));
    if (named.file.rows() == known.rows) {
      of_files_[at_] = source->name;  // Its record goes on saying which columns are stored.
      return {};
    }
  }
  if (known.copy_of && named.file.rows() > known.rows && !TH_TRY(named.file.begins_with(*source))) {
    if (choices_.if_alike == IfAlike::copy && TH_TRY(add_short_copy(named, {source->name}))) return {};
    return refuse(named,
                  "its first {} rows are those of the source {}, and it has grown, but not to that source's {} rows. "
                  "If it only lags behind, it needs no load. If its new rows are others, load them from a file of "
                  "their own. If all are, give --if-changed=rotated --new-log={}. To correct a row, edit the file that "
                  "has all of them, and give --if-changed=edited",
                  known.rows, shell_word(source->name), source->rows, shell_word(named.name));
  }
  return go_on_with(named, *source);
}

Result<> SourcePlan::add_changed(const NamedFile& named, const SourceRecord& known) {
  const CheckedFile& file = named.file;
  const auto stored = stored_.find(known.name);
  if (stored == stored_.end() || has_moved_on(named, stored->second)) return overtaken(named);
  std::optional<SourceRecord> source = source_of(known);
  if (choices_.if_changed == IfChanged::edited) {
    if (!source) return orphaned(named);
    if (!file.can_send_all()) return overtaken(named);
    if (source->rows != known.rows || !stored_.contains(source->name) ||
        std::ranges::count(of_files_, source->name) > 0)
      return refuse(
          named, "another file goes on from the rows that it would replace; correct that one, and load it by itself");
    replaced_.insert(source->name);
    want(as_copy(*source, source->name));
    std::vector<SourceTicket> replaced = source->facts->replaced;
    if (replaced.size() >= LoadFacts::kMostReplaced) replaced.erase(replaced.begin());
    replaced.push_back({source->ticket.id, source->ticket.generation + 1});  // As in its deletion.
    add_new(named, std::move(replaced));
    return {};
  }
  if (source && source->deleting) {
    return refuse(named,
                  "the deletion of its source has begun and not ended. Let it end, or finish it with `tallyhost table "
                  "delete TABLE --source={}`",
                  shell_word(source->name));
  }
  if (TH_TRY(file.needs_options_of(known))) {
    return refuse(
        named,
        "its first {} rows were loaded under other options ({}), and now read otherwise. Give those options, or "
        "give --if-changed=edited to replace the stored rows",
        known.rows, spell_options(known.options));
  }
  if (TH_TRY(file.has_bytes_of(known))) {
    return refuse(named,
                  "it begins with the bytes that were loaded, but they no longer give the same {} rows, {}. Give "
                  "--if-changed=edited to replace the stored rows",
                  known.rows,
                  !known.bytes.ends_in_a_row ? "as when the table now takes rows that were rejected"
                  : file.rows() < known.rows ? "as the last line was taken whole, and --last-line=skip leaves it out"
                                             : "as the last line was taken before its writer had finished it");
  }
  if (choices_.if_changed == IfChanged::refuse) {
    return refuse(
        named,
        "it does not begin with the {} rows that were loaded as {}. If it is a new file under the old name, give "
        "--if-changed=rotated, which keeps those rows and adds all of these. If it corrects them, give "
        "--if-changed=edited, which replaces them",
        known.rows, shell_word(known.name));
  }
  const bool is_next_log = source && has_moved_away(named, known, *source);
  if (source && !is_next_log && !known.facts->opening.empty() && known.first_row == file.first_row(known.columns) &&
      file.may_be_start_of(known) && choices_.if_alike != IfAlike::other &&
      TH_TRY(ask(named, known, "as when a file is read while it is written again")) == Answer::same_log) {
    of_files_[at_] = source->name;
    return {};
  }
  if (known.position < known.rows && std::ranges::count(of_files_, known.name) == 0) {
    print_note(fmt::format("{}: the last load of the file that had this name did not end; load it with --if-alike=copy",
                           title_of(file.path())));
  }
  TH_TRY(vacate(named, known, source ? &*source : nullptr));
  return add_unknown(named, source, is_next_log);
}

Result<> SourcePlan::add_unknown(const NamedFile& named, const std::optional<SourceRecord>& predecessor,
                                 bool is_next_log) {
  const CheckedFile& file = named.file;
  std::vector<const SourceRecord*> alike;
  std::set<std::string> rivals = choices_.if_alike != IfAlike::other ? names_alike(file) : std::set<std::string>();
  if (is_next_log && predecessor)
    std::erase_if(rivals,
                  [&](const std::string& name) { return is_earlier_log(named, *predecessor, wanted_.at(name)); });
  for (const std::string& name : rivals) {
    const SourceRecord& other = wanted_.at(name);
    if (!other.numbers_rows() || other.copy_of || (predecessor && other.ticket.id == predecessor->ticket.id)) continue;
    alike.push_back(&other);
  }
  std::ranges::stable_sort(alike, std::greater(),
                           [&file](const SourceRecord* other) { return likeness(*other, file); });
  const bool may_be_short = std::ranges::any_of(alike, [&file](const SourceRecord* other) {
    return !other->facts->opening.empty() && file.may_be_start_of(*other);
  });
  for (const SourceRecord* other : alike) {
    if (other->deleting || !TH_TRY(file.begins_with(*other))) continue;
    // What it has beyond this source may be stored as a part of that longer one.
    if (may_be_short && other->rows < file.rows() && !may_be_missing(*other)) continue;
    if (choices_.if_alike != IfAlike::copy) {
      if (choices_.answer_for(named.name) == Answer::new_log) break;
      return may_be_a_copy(named, *other);
    }
    if (const SourceRecord* original = TH_TRY(choose_log(named, *other, alike, is_next_log)))
      return go_on_with(named, *original);
    add_new(named);
    return {};
  }
  // One choice says that the file is new, and the other that a file with this first row is not.
  const bool may_be_edited = predecessor && !is_next_log && choices_.if_alike == IfAlike::copy &&
                             predecessor->first_row == file.first_row(predecessor->columns);
  if ((may_be_edited || !alike.empty()) && choices_.answer_for(named.name) == Answer::new_log) {
    add_new(named);
    return {};
  }
  for (const SourceRecord* other : alike) {
    if (choices_.answer_for(named.name) == Answer::same_log && !other->deleting && file.may_be_start_of(*other))
      return go_on_with(named, *other);
  }
  if (!alike.empty() && choices_.if_alike == IfAlike::copy && TH_TRY(add_short_copy(named, rivals))) return {};
  if (may_be_edited) {
    return refuse(named,
                  "it has the first row of the file that had its name, and that has not turned up under another. If it "
                  "corrects that file, give --if-changed=edited. If all its rows are new, give --if-alike=other, or "
                  "--new-log={} for this file alone. "
                  "An earlier copy needs no load, as when another command has since loaded more of this file",
                  shell_word(named.name));
  }
  if (!alike.empty()) {
    return refuse(
        named,
        "it has the first row of the source {0}, but not all of its {1} rows. If its rows are others, as from "
        "another till, give --if-alike=other, or --new-log={2} for this file alone. If it corrects that source, give "
        "--source={0} --if-changed=edited. An earlier copy needs no load, so move it away or give --same-log={2}",
        shell_word(alike.front()->name), alike.front()->rows, shell_word(named.name));
  }
  TH_TRY(check_other_readings(named));
  if (choices_.if_alike != IfAlike::other && by_first_row_[file.first_row(kMaxColumns)].empty())
    unrivalled_.insert(named.name);
  add_new(named);
  return {};
}

// Other options may give a copy another first row, and its rows other keys.
Result<> SourcePlan::check_other_readings(const NamedFile& named) const {
  const CheckedFile& file = named.file;
  if (choices_.if_alike == IfAlike::other) return {};
  std::multimap<TextSum, const SourceRecord*> others;
  std::set<std::uint64_t> sizes_bytes;
  for (const Query options = file.options(); const auto& [name, other] : stored_) {
    if (other.numbers_rows() != file.numbered() || other.copy_of || other.options == options || name == named.name)
      continue;
    for (const TextSum sum : {sum_of(other.bytes), TextSum{other.facts->unpacked_bytes, other.facts->unpacked_crc}}) {
      if (sum.size_bytes == 0) continue;
      others.emplace(sum, &other);
      sizes_bytes.insert(sum.size_bytes);
    }
  }
  if (others.empty()) return {};
  TextStarts starts = TH_TRY(file.text_starts(std::move(sizes_bytes)));
  starts[sum_of(file.bytes())] = LineThere::ends;
  for (const auto& [sum, other] : others) {
    if (!starts.contains(sum) || (!file.numbered() && !TH_TRY(file.needs_options_of(*other)))) continue;
    return refuse(named,
                  "it begins with the bytes of the source {}, which was loaded under other options ({}). If it is a "
                  "copy of that, give those and --if-alike=copy. If its rows are others, give --if-alike=other",
                  shell_word(other->name), spell_options(other->options));
  }
  return {};
}

// The proof rests on bytes that may soon be gone. So it is kept as a record with the first row, by which the file is
// known under its later names.
Result<bool> SourcePlan::add_short_copy(const NamedFile& named, const std::set<std::string>& rivals) {
  const CheckedFile& file = named.file;
  const TextSum text = file.text_sum();
  for (const std::string& name : rivals) {
    const SourceRecord other = wanted_.at(name);
    const std::optional<SourceRecord> source = source_of(other);
    if (!source || !source->numbers_rows() || source->deleting || source->rows < file.rows()) continue;
    if (other.copy_of ? other.rows != file.rows() || !TH_TRY(file.begins_with(other))
                      : !ends_->is_start_of(text, other))
      continue;
    SourceRecord proof = *source;
    file.describe(proof, level_);
    if (choices_.if_changed == IfChanged::rotated && proof.origin->inode != 0) {
      if (is_an_opening(proof) && TH_TRY(ask(named, *source, kOpensOthers)) == Answer::new_log) return false;
      trusted_starts_.push_back(proof);
    }
    proof = as_copy(proof, retired_name(retired_name(source->name, source->ticket.id), file.rows()));
    proof.first_row = file.first_row(proof.columns);
    want(proof);
    TH_TRY(go_on_with(named, *source));
    return true;
  }
  return false;
}

std::set<std::string> SourcePlan::names_alike(const CheckedFile& file) {
  std::set<std::string> names;
  for (const std::uint64_t first_row : file.first_rows()) names.merge(std::set(by_first_row_[first_row]));
  return names;
}

void SourcePlan::add_new(const NamedFile& named, std::vector<SourceTicket> replaced) {
  if (named.file.rows() == 0) return forget(named.name);
  SourceRecord record{named.name, new_ticket()};
  record.ticket.see(rescues_);
  record.origin.set(level_, named.file.snapshot().origin());
  record.facts.set(level_, &LoadFacts::replaced, std::move(replaced));
  new_ids_.insert(record.ticket.id);
  named.file.describe(record, level_);
  want(record);
  of_files_[at_] = named.name;
}

Result<> SourcePlan::go_on_with(const NamedFile& named, SourceRecord source) {
  const bool is_copy = named.name != source.name;
  const SourceRecord left_behind = as_copy(source, source.name);
  note_origin(source, named);
  if (choices_.answer_for(named.name) == Answer::same_log) source.facts.set(level_, &LoadFacts::doubted_rows, 0U);
  const bool takes_over = named.file.rows() > source.rows || source.origin->inode != left_behind.origin->inode;
  if (is_copy && takes_over && source.name != retired_name(source.name, source.ticket.id)) {
    retire(source);
    want(left_behind);
  }
  if (is_copy && !named.made_up_name) {
    SourceRecord seen = source;
    named.file.describe(seen, level_);
    seen.origin.set(level_, named.file.snapshot().origin());
    want(as_copy(std::move(seen), named.name));
  }
  if (!is_copy || named.file.rows() > source.rows) {
    const bool fills = choices_.resend && choices_.replaces;
    source.facts.set(level_, &LoadFacts::unstored_hash, fills ? 0 : TH_TRY(named.file.unstored_hash(source)));
    named.file.describe(source, level_);
  }
  if (choices_.resend) {
    ++source.ticket.generation;
    source.position = source.adopted_rows;
  }
  source.ticket.see(rescues_);
  want(source);
  of_files_[at_] = source.name;
  return {};
}

std::optional<SourceRecord> SourcePlan::source_of(const SourceRecord& record) const {
  if (!record.copy_of) return record;
  for (const std::string& name : {retired_name(*record.copy_of, record.ticket.id), *record.copy_of}) {
    const auto found = wanted_.find(name);
    if (found != wanted_.end() && !found->second.copy_of && found->second.ticket.id == record.ticket.id)
      return found->second;
  }
  return std::nullopt;
}

void SourcePlan::retire(SourceRecord& source) {
  const std::optional first_name = std::exchange(source.name, retired_name(source.name, source.ticket.id));
  if (unrivalled_.contains(*first_name)) unrivalled_.insert(source.name);
  forget(*first_name);
  std::ranges::replace(of_files_, first_name, std::optional(source.name));
  retired_.insert(source.name);
  want(source);
}

void SourcePlan::forget(const std::string& name) {
  if (const auto gone = wanted_.extract(name)) by_first_row_[gone.mapped().first_row].erase(name);
  unrivalled_.erase(name);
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

SourceRecords SourcePlan::from_before_a_rescue() const {
  std::set<std::uint64_t> ids;
  for (const std::optional<SourceRecord>& source : sources()) {
    if (source && source->numbers_rows()) ids.insert(source->ticket.id);
  }
  SourceRecords records;
  for (const auto& [name, record] : stored_) {
    if (!record.copy_of && ids.contains(record.ticket.id) && !record.ticket.has_seen(rescues_))
      records.push_back(record);
  }
  return records;
}

// If only the first of them are made, no source has lost its record, and no file of this load is another's rival.
std::vector<SourceChange> SourcePlan::changes() const {
  std::multimap<int, SourceChange> ranked;
  for (const auto& [name, record] : wanted_) {
    SourceChange change{.wanted = record, .starts_like_no_other = unrivalled_.contains(name)};
    if (const auto stored = stored_.find(name); stored != stored_.end()) change.expected = stored->second;
    const int rank = retired_.contains(name) || record.is_correcting() ? 0 : change.starts_like_no_other ? 1 : 2;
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
