// How a SourcePlan finds the rows that need not be sent of a file whose rows have keys. Sent again, they would undo
// later changes of their keys. A record's hash covers only the keys, so the bytes must show that the values are equal.

#include <absl/time/clock.h>

#include "cli/load/source_plan.h"

namespace th::load {
namespace {

// For a record's reading, if its loaded rows were not all read as it says.
constexpr ReadingEnd kMixedReading{.reading = 1};

// Whether the bytes of the other's loaded rows give the values that they gave then.
Result<bool> reads_alike(const CheckedFile& file, const SourceRecord& record, const SourceRecord& other) {
  if (other.options != record.options || other.bytes.end != record.bytes.end) return false;
  if (other.columns >= record.columns) return true;
  bool are_null = true;
  TH_TRY(file.visit(0, other.position, [&](const ReadRow& row) {
    for (const Value& value : row.as_read.subspan(other.columns)) are_null = are_null && value == Value();
  }));
  return are_null;
}

// How many of the file's first rows were sent as the other's. Nothing unless it begins with the other's text.
Result<std::optional<std::uint64_t>> rows_sent_as(const CheckedFile& file, const SourceRecord& other,
                                                  const TextStarts& starts) {
  const auto start = starts.find(sum_of(other.bytes));
  const bool has_text = start != starts.end() || (file.packed() && TH_TRY(file.has_bytes_of(other)));
  if (!has_text || !TH_TRY(file.begins_with(other))) return std::nullopt;
  const bool last_has_grown = other.bytes.ends_in_a_row && start != starts.end() && start->second == LineThere::goes_on;
  return std::min(other.position, other.rows - (last_has_grown ? 1 : 0));
}

Result<std::optional<std::uint64_t>> rows_sent_under_its_name(const CheckedFile& file, const SourceRecord& before) {
  if (before.rows == 0) return std::nullopt;
  // A file that was adopted in part has no bytes in its record, and the operator's word stands for them.
  if (before.bytes.size_bytes == 0 || file.passed_bytes() == sum_of(before.bytes))
    return TH_TRY(file.begins_with(before)) ? std::optional(before.position) : std::nullopt;
  return rows_sent_as(file, before, TH_TRY(file.text_starts({before.bytes.size_bytes})));
}

// A rename keeps the inode, whose number alone may have been used again. Packing keeps the time, at least its seconds.
bool is_same_file(const SourceRecord& record, const SourceRecord& other, bool was_packed) {
  const FileOrigin& now = *record.origin;
  const FileOrigin& then = *other.origin;
  if (!was_packed) return record.inode == other.inode && (then.born_ns == 0 || now.born_ns == then.born_ns);
  return then.modified_ns != 0 && is_same_second(now.modified_ns, then.modified_ns);
}

// Prices may go back to those of an earlier day, but no rotation puts a copy where its original was written.
bool succeeds(const SourceRecord& record, const SourceRecord& other) {
  return other.origin->first_name == hash_of_source_name(record.name) ||
         other.name == retired_name(record.name, other.ticket.generation);
}

// The partitions know the rows that they took by it.
void draw_generation(SourceTicket& ticket) {
  if (ticket.generation <= UINT32_MAX) ticket.generation = new_ticket().id / 2 + UINT32_MAX + 1;
}

}  // namespace

Result<> SourcePlan::reload_keyed(const NamedFile& named, const SourceRecord& before, SourceRecord& record) {
  // After a load that was cut short, the partitions may have taken any row beyond the position.
  SourceRecord sent = before;
  sent.position = before.rows;
  const bool resumes = choices_.only_adds && before.bytes.size_bytes > 0 &&
                       TH_TRY(rows_sent_under_its_name(named.file, sent)) == sent.position &&
                       TH_TRY(reads_alike(named.file, record, sent));
  const bool has_skipped = resumes && before.facts->skipped;
  if (has_skipped && !choices_.skips) {
    return refuse(named,
                  "it was loaded with --on-conflict=skip, so some of its first {} rows may never have been stored. To "
                  "go on without those, give that again. To send all rows, with any that were deleted, give --resend",
                  sent.position);
  }
  if (resumes && !before.ticket.has_seen(rescues_)) keyed_before_a_rescue_.push_back({&named.file, before.rows});
  const bool sends_rows = !resumes || record.rows > record.position;
  // Set before any row is sent, as the load may be cut short.
  record.facts.set(level_, &LoadFacts::skipped, has_skipped || (choices_.skips && sends_rows));
  if ((choices_.only_adds && sends_rows) || rescues_ != 0) draw_generation(record.ticket);
  if (!resumes && (record != before || choices_.only_adds || !before.ticket.has_seen(rescues_))) {
    ++record.ticket.generation;
    record.position = 0;
  }
  record.ticket.see(rescues_);
  return {};
}

// Only the user knows whether the rows may be sent again, as that brings deleted ones back.
Result<> SourcePlan::check_position(const NamedFile& named, const SourceRecord& source) const {
  if (source.ticket.has_seen(rescues_) || choices_.some_gone) return {};
  return refuse(
      named,
      "nodes have been declared lost, so the table may lack some of its loaded rows. To send them again, with "
      "any that were deleted, run `tallyhost load --resend --on-conflict=replace` on the folder's files, "
      "oldest first. To go on without them, give --some-gone once");
}

// A renamed file takes its generation along.
Result<> SourcePlan::resume_keyed(const NamedFile& named, const SourceRecord& before, SourceRecord& record) {
  const std::optional<std::uint64_t> sent = TH_TRY(rows_sent_under_its_name(named.file, before));
  if (sent) TH_TRY(check_position(named, before));
  passed_ns_[named.name] = before.origin->modified_ns;
  if (!sent) {
    if (before.rows > 0 && has_moved_on(named, before)) return overtaken(named);
    record.position = record.ticket.generation = 0;
    record.facts.set(level_, &LoadFacts::skipped, false);
    record.origin.set(level_, &FileOrigin::first_name, hash_of_source_name(record.name));
    TH_TRY(resume_from_other_name(named, record));
    retire_keyed(before);
  } else if (*sent < before.position) {
    record.position = *sent;
    record.ticket.generation = 0;
  }
  if (sent && record.position > 0 && !TH_TRY(reads_alike(named.file, record, before))) record.bytes.end = kMixedReading;
  draw_generation(record.ticket);
  record.ticket.see(rescues_);
  return {};
}

Result<> SourcePlan::resume_from_other_name(const NamedFile& named, SourceRecord& record) {
  const CheckedFile& file = named.file;
  std::vector<const SourceRecord*> others;
  std::set<std::uint64_t> sizes_bytes;
  for (const std::string& name : names_alike(file)) {
    const SourceRecord& other = wanted_.at(name);
    if (name == record.name || other.numbers_rows() || succeeds(record, other)) continue;
    others.push_back(&other);
    sizes_bytes.insert(other.bytes.size_bytes);
  }
  if (others.empty()) return {};
  const TextStarts starts = TH_TRY(file.text_starts(std::move(sizes_bytes)));
  const bool takes_copies = choices_.if_alike == IfAlike::copy;
  const SourceRecord* in_doubt = nullptr;
  const SourceRecord* resumed = nullptr;
  for (const SourceRecord* other : others) {
    std::optional<std::uint64_t> sent = TH_TRY(rows_sent_as(file, *other, starts));
    const bool was_packed = file.packed() && starts.contains(sum_of(other->bytes));
    const bool is_same = sent && is_same_file(record, *other, was_packed);
    if (sent && was_packed && (in_doubt == nullptr || other->position > in_doubt->position)) in_doubt = other;
    if (!sent && takes_copies && ends_->is_start_of(starts.rbegin()->first, *other))
      sent = std::min(other->position, record.rows);
    if (!sent || (!is_same && !takes_copies) || *sent < record.position) continue;
    record.position = *sent;
    resumed = other;
    passed_ns_[named.name] = other->origin->modified_ns;
    record.origin.set(level_, &FileOrigin::first_name, other->origin->first_name);
    if (is_same) record.ticket.generation = *sent == other->position ? other->ticket.generation : 0;
  }
  if (resumed != nullptr) TH_TRY(check_position(named, *resumed));
  if (resumed != nullptr && record.position > 0 && !TH_TRY(reads_alike(file, record, *resumed)))
    record.bytes.end = kMixedReading;
  if (in_doubt == nullptr || record.position > 0 || choices_.if_alike != IfAlike::refuse) return {};
  return may_be_a_copy(named, *in_doubt);
}

std::int64_t SourcePlan::passed_ns(const NamedFile& named) const {
  const auto found = passed_ns_.find(named.name);
  return found != passed_ns_.end() ? found->second : 0;
}

// It goes on from the time of day, as a rescue may have put the record behind other partitions.
FileTurn next_turn(const FileTurn& last, FileTurn::Sharers sharers) {
  const auto [id, generation] = last.ticket;
  if (id == 0) return {new_ticket(), sharers};
  return {{id, std::max<std::uint64_t>(generation + 1, absl::ToUnixMicros(absl::Now()))}, sharers};
}

void SourcePlan::take_turn(const SourceRecord& before, SourceRecord& record) const {
  using enum FileTurn::Sharers;
  const FileTurn::Sharers of_load = choices_.only_adds ? adding_loads : none;
  const FileTurn::Sharers sharers = choices_.follows ? followers : of_load;
  const bool may_share = choices_.follows ? record.ticket == before.ticket : choices_.only_adds;
  if (may_share && before.turn->sharers == sharers && before.ticket.has_seen(rescues_)) return;
  record.turn.set(level_, next_turn(*before.turn, sharers));
}

// The file that had the name may yet come under another.
void SourcePlan::retire_keyed(SourceRecord before) {
  const auto has_taken_over = [&](const std::string& name) {
    const SourceRecord& other = wanted_.at(name);
    return name != before.name && other.ticket == before.ticket && other.rows >= before.rows;
  };
  if (before.rows == 0 || std::ranges::any_of(by_first_row_[before.first_row], has_taken_over)) return;
  before.name = retired_name(before.name, before.ticket.generation);
  before.turn = {};  // It stays with the name.
  retired_.insert(before.name);
  want(before);
}

}  // namespace th::load
