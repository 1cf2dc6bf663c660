// How a SourcePlan tells that a log was rotated, where the rows do not show it: each log may open with the same ones.

#include "cli/load/source_plan.h"

namespace th::load {
namespace {

// Packing keeps the time, at least its seconds. A packed file that was there at the last load shows nothing new.
bool was_moved_to(const SourceRecord& source, const NamedFile& named) {
  const CheckedFile& file = named.file;
  const FileOrigin now = file.snapshot().origin();
  if (!file.packed()) return file.snapshot().is(*source.origin);
  if (named.earlier && file.snapshot().is(*named.earlier->origin)) return false;
  return now.inode != 0 && is_same_second(now.modified_ns, source.origin->modified_ns);
}

// Whether the other file has gone on from the loaded rows, and the one under their name was written later without that.
Result<bool> has_parted_from(const CheckedFile& other, const CheckedFile& file, const SourceRecord& source) {
  if (other.rows() == source.rows || file.snapshot().modified_ns() < other.snapshot().modified_ns()) return false;
  const std::uint64_t rows = std::min(file.rows(), other.rows());
  if (rows == source.rows) return file.snapshot().modified_ns() != source.origin->modified_ns;
  return TH_TRY(file.start(rows, kMaxColumns)) != TH_TRY(other.start(rows, kMaxColumns));
}

// Whether the file begins with the source's rows, and is new under its name.
Result<bool> turns_up_as(const SourceRecord& source, const NamedFile& other) {
  return other.file.rows() > 0 && other.file.first_row(source.columns) == source.first_row &&
         TH_TRY(is_new_under_its_name(other)) && TH_TRY(other.file.begins_with(source));
}

}  // namespace

Result<bool> SourcePlan::has_moved_away(const SourceRecord& known) const {
  if (known.copy_of) return *known.copy_of == known.name;
  if (known.inode != 0) return true;
  for (const NamedFile& other : files_) {
    if (TH_TRY(turns_up_as(known, other))) return true;
  }
  return false;
}

// A new inode alone shows nothing, as rsync and editors give one to a file that grows.
Result<bool> SourcePlan::is_next_log(const NamedFile& named, const SourceRecord& known) const {
  const CheckedFile& file = named.file;
  if (!known.numbers_rows() || known.deleting || !file.numbered() || !file.can_send_all() ||
      !file.snapshot().replaces(*known.origin, known.bytes.size_bytes) || !TH_TRY(file.begins_with(known)))
    return false;
  if (has_moved_on(named, known) && !file.snapshot().is(*known.origin)) return overtaken(named);
  if (known.origin->renamed && !file.snapshot().is(*known.origin)) return true;
  for (const NamedFile& other : files_) {
    if (other.name == named.name || !other.file.can_send_all()) continue;
    if (!file.snapshot().is(*known.origin) && was_moved_to(known, other) && TH_TRY(other.file.begins_with(known)))
      return true;
    if (TH_TRY(turns_up_as(known, other)) && TH_TRY(has_parted_from(other.file, file, known))) return true;
  }
  return false;
}

// It comes first, so that the order of the files does not matter.
Result<> SourcePlan::find_next_logs() {
  for (const NamedFile& named : files_) {
    const auto known = wanted_.find(named.name);
    if (known == wanted_.end() || !TH_TRY(is_next_log(named, known->second))) continue;
    std::optional<SourceRecord> source = source_of(known->second);
    if (!source || source->deleting) continue;
    if (!known->second.copy_of) retire(*source);
    forget(named.name);
    predecessors_[named.name] = *source;
  }
  return {};
}

std::pair<bool, std::uint64_t> SourcePlan::likeness(const SourceRecord& source, const CheckedFile& file) {
  return {file.snapshot().is(*source.origin), 2 * source.rows + (source.position > 0 ? 1 : 0)};
}

void SourcePlan::note_origin(SourceRecord& source, const NamedFile& named) const {
  if (named.name == source.name) return source.origin.set(level_, named.file.snapshot().origin());
  const auto is_in_place = [&source](const NamedFile& other) {
    return other.name == source.name && other.file.snapshot().is(*source.origin);
  };
  if (was_moved_to(source, named) && std::ranges::none_of(files_, is_in_place))
    source.origin.set(level_, &FileOrigin::renamed, true);
}

}  // namespace th::load
