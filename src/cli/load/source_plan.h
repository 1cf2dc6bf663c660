#pragma once

#include <set>

#include "cli/load/named_files.h"
#include "cli/load/text_ends.h"

namespace th::load {

// What the user has said of files that could be two things.
enum class IfChanged : std::uint8_t { refuse, rotated, edited };
enum class IfAlike : std::uint8_t { refuse, copy, other };
struct Choices {
  IfChanged if_changed = IfChanged::refuse;
  IfAlike if_alike = IfAlike::refuse;
  bool resend = false;
  bool some_gone = false;  // Rows that are missing after a rescue may stay so.
  bool only_adds = false;  // No stored row is replaced, so a loaded row with a key could only undo its erasure.
  bool skips = false;      // A row gives way to a stored one with its key.
  bool replaces = false;   // It takes that one's place.
  bool follows = false;    // Of a file whose rows have keys too, only the new ones are sent.

  // Those that `load` and `follow` share.
  void add_flags(CLI::App& command);
};

// Decides which source each file of a load is, and how the records change. It asks no node.
//
//   The file has   and                                   It is
//   a known name   begins with all of that source's rows  the same or grown
//   a known name   does not                              edited or rotated: IfChanged says which
//   a new name     has the first row of some source      a copy or another source: IfAlike says which
//   a new name     has not                               new
//
// A copy's name gets a record too, so that each file is compared with what that very name last held. A source that a
// copy has outgrown leaves its name, where such a record stays.
//
// A file that begins with the loaded bytes is rotated only if the loaded one has turned up elsewhere. All that is for
// rows without a key. A file whose rows have one is refused only if its loaded rows would get other keys, by new
// options or as the last one was unfinished.
class SourcePlan {
 public:
  // Takes what find_related() gave. The ends outlive it.
  SourcePlan(const SourceRecords& stored, Choices choices, const RemoteTable& table, const TextEnds& ends);

  // Each file sees the records as those before it have left them.
  Result<> add_all(std::span<const NamedFile> files);

  // For each file, its record once the changes are made. Nothing if it has none.
  std::vector<std::optional<SourceRecord>> sources() const;
  // When the file was last changed from which a followed one's passed rows were read. Zero if that is not known.
  std::int64_t passed_ns(const NamedFile& named) const;
  // The sources whose rows must go before the changes are made, as their files were edited.
  SourceRecords replaced() const;
  // The sources whose loaded rows would be passed over, though a rescue may have lost some.
  SourceRecords from_before_a_rescue() const;
  // The record of a replaced source, as its deletion has left it.
  void note_stored(const SourceRecord& record) { stored_[record.name] = record; }
  std::vector<SourceChange> changes() const;

 private:
  static std::unexpected<Error> overtaken(const NamedFile& named);
  static std::unexpected<Error> may_be_a_copy(const NamedFile& named, const SourceRecord& source);
  static bool has_moved_on(const NamedFile& named, const SourceRecord& now);

  Result<> add(const NamedFile& named);
  Result<> add_keyed(const NamedFile& named);
  // These four are in keyed_files.cc.
  Result<> reload_keyed(const NamedFile& named, const SourceRecord& before, SourceRecord& record) const;
  Result<> resume_keyed(const NamedFile& named, const SourceRecord& before, SourceRecord& record);
  Result<> resume_from_other_name(const NamedFile& named, SourceRecord& record);
  void retire_keyed(SourceRecord before);
  Result<> add_known(const NamedFile& named, const SourceRecord& known);
  Result<> add_changed(const NamedFile& named, const SourceRecord& known);
  // Whether the file that this record was first made for has turned up under another name. This and the next four are
  // in rotations.cc.
  Result<bool> has_moved_away(const SourceRecord& known) const;
  // Whether a file that begins with the loaded rows of its name is nevertheless a new one.
  Result<bool> is_next_log(const NamedFile& named, const SourceRecord& known) const;
  Result<> find_next_logs();
  // Of the sources that a file begins with, it is a copy of the greatest by this.
  static std::pair<bool, std::uint64_t> likeness(const SourceRecord& source, const CheckedFile& file);
  void note_origin(SourceRecord& source, const NamedFile& named) const;
  // `predecessor` is the source that had its name. It is the next log if that has moved away.
  Result<> add_unknown(const NamedFile& named, const std::optional<SourceRecord>& predecessor, bool is_next_log);
  Result<> check_other_readings(const NamedFile& named) const;
  // False unless the file is a beginning of one of these sources, and all of its rows are stored.
  Result<bool> add_short_copy(const NamedFile& named, const std::set<std::string>& rivals);
  // Of the records with the file's first row.
  std::set<std::string> names_alike(const CheckedFile& file);
  void add_new(const NamedFile& named);
  Result<> go_on_with(const NamedFile& named, SourceRecord source);
  // Itself, or what it is a copy of, unless that has gone.
  std::optional<SourceRecord> source_of(const SourceRecord& record) const;
  void retire(SourceRecord& source);
  void forget(const std::string& name);
  void want(const SourceRecord& record);

  Choices choices_;
  Level level_;
  std::uint32_t rescues_;
  const TextEnds* ends_;
  std::span<const NamedFile> files_;  // During add_all().
  std::map<std::string, SourceRecord> stored_;
  std::map<std::string, SourceRecord> wanted_;
  std::map<std::uint64_t, std::set<std::string>> by_first_row_;  // Of `wanted_`.
  std::set<std::string> unrivalled_;                             // See SourceChange::starts_like_no_other.
  std::map<std::string, SourceRecord> predecessors_;             // By the names of the next logs.
  std::set<std::string> retired_;
  std::set<std::string> replaced_;
  std::map<std::string, std::int64_t> passed_ns_;
  std::vector<std::optional<std::string>> of_files_;
};

template <class... Arguments>
std::unexpected<Error> refuse(const NamedFile& named, fmt::format_string<Arguments...> why, Arguments&&... arguments) {
  return fail(Code::conflict, "ambiguous_source", "{}: {}. Nothing was stored", title_of(named.file.path()),
              fmt::format(why, std::forward<Arguments>(arguments)...));
}

// Whether it does not begin with the rows that its name last had.
Result<bool> is_new_under_its_name(const NamedFile& named);
// The first ticket of a source whose rows have no key.
SourceTicket new_ticket();
// Such as "--timezone=UTC --null=NA", or "no options".
std::string spell_options(const Query& options);

}  // namespace th::load
