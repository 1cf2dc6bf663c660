#pragma once

#include <set>

#include "cli/load/named_files.h"
#include "cli/load/stored_keys.h"
#include "cli/load/text_ends.h"

namespace th::load {

// What the user has said of files that could be two things.
enum class IfChanged : std::uint8_t { refuse, rotated, edited };
enum class IfAlike : std::uint8_t { refuse, copy, other };
enum class Answer : std::uint8_t { none, same_log, new_log };
struct Choices {
  IfChanged if_changed = IfChanged::refuse;
  IfAlike if_alike = IfAlike::refuse;
  bool resend = false;
  bool some_gone = false;     // Rows that are missing after a rescue may stay so.
  bool only_adds = false;     // No stored row is replaced, so a loaded row with a key could only undo its erasure.
  bool skips = false;         // A row gives way to a stored one with its key.
  bool replaces = false;      // It takes that one's place.
  bool follows = false;       // Of a file whose rows have keys too, only the new ones are sent.
  std::int64_t began_ns = 0;  // When a follower began. It stops at a rescue, so that was after the last.
  // Where a follower keeps what its one search for rows without a record has found.
  std::shared_ptr<std::optional<std::vector<EqualRow>>> stray_rows;
  bool follows_delta_logs = false;        // Their deletions stop it even if the rows have keys.
  std::map<std::string, Answer> answers;  // By name. One counts only if that file is in doubt.

  Answer answer_for(const std::string& name) const { return answers.contains(name) ? answers.at(name) : Answer::none; }
  // Those that `load` and `follow` share.
  void add_flags(CLI::App& command);
};

// The reason of a failure for a file whose loaded bytes were passed over, and which turns out to be new.
inline constexpr const char* kNeedsAllRows = "needs_all_rows";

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
// rotations.cc has the rule for logs that open with the same rows. All that is for
// rows without a key. A file whose rows have one is refused only if its loaded rows would get other keys, by new
// options, by a new way to read it, or as the last one was unfinished.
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
  // The same where rows have keys.
  std::span<const FileStart> keyed_before_a_rescue() const { return keyed_before_a_rescue_; }
  // The record of a replaced source, as its deletion has left it.
  void note_stored(const SourceRecord& record) { stored_[record.name] = record; }
  // Of the sources that it makes.
  const std::set<std::uint64_t>& new_ids() const { return new_ids_; }
  void want(const SourceRecord& record);
  std::vector<SourceChange> changes() const;
  // If add_all() has failed with a question: what keeps that open once the files that raised it have gone.
  const std::optional<SourceChange>& open_question() const { return open_question_; }

 private:
  static std::unexpected<Error> overtaken(const NamedFile& named);
  static std::unexpected<Error> may_be_a_copy(const NamedFile& named, const SourceRecord& source);
  static bool has_moved_on(const NamedFile& named, const SourceRecord& now);

  Result<> add(const NamedFile& named);
  Result<> add_keyed(const NamedFile& named);
  // These six are in keyed_files.cc.
  Result<> reload_keyed(const NamedFile& named, const SourceRecord& before, SourceRecord& record);
  Result<> resume_keyed(const NamedFile& named, const SourceRecord& before, SourceRecord& record);
  Result<> check_position(const NamedFile& named, const SourceRecord& source) const;
  Result<> resume_from_other_name(const NamedFile& named, SourceRecord& record);
  void take_turn(const SourceRecord& before, SourceRecord& record) const;
  void retire_keyed(SourceRecord before);
  Result<> add_known(const NamedFile& named, const SourceRecord& known);
  Result<> add_changed(const NamedFile& named, const SourceRecord& known);

  // These are in rotations.cc.
  static constexpr const char* kOpensOthers = "but another log opens with the same rows";
  std::vector<std::size_t> order_of_files();
  // False if the file's name and rows decide alone.
  Result<bool> add_log(const NamedFile& named);
  // The name no longer stands for that source, if there still is one.
  Result<> vacate(const NamedFile& named, const SourceRecord& known, SourceRecord* source);
  // The source whose file this is, moved or packed: it has the rows, and the inode or the time.
  Result<std::optional<SourceRecord>> proven_source(const NamedFile& named);
  // For a file under the source's first name that begins with the rows which that name had.
  Result<Answer> judge_log(const NamedFile& named, const SourceRecord& known, const SourceRecord& source);
  // The source that a file goes on from, if any. It begins with `longest`, and `alike` is sorted by likeness.
  Result<const SourceRecord*> choose_log(const NamedFile& named, const SourceRecord& longest,
                                         std::span<const SourceRecord* const> alike, bool is_next_log);
  // Whether this source cannot be an earlier state of a log that has followed the predecessor.
  bool is_earlier_log(const NamedFile& named, const SourceRecord& predecessor, const SourceRecord& source);
  // It refuses the file unless the user has answered.
  Result<Answer> ask(const NamedFile& named, const SourceRecord& source, std::string_view why);
  // Whether another source begins with all of its rows, which then do not show whose a file is.
  bool is_an_opening(const SourceRecord& source);
  // Whether the finished plan adds to `openings_`, and so has to be made again.
  bool find_more_openings();
  void keep_question(const SourceRecord& source);
  // Whether that file is in this one's folder, even if the command was not given it.
  bool lies_beside(const NamedFile& named, const FileOrigin& origin);
  // Whether all rows that this name had as a source's first name have turned up under another.
  static bool has_moved_away(const NamedFile& named, const SourceRecord& known, const SourceRecord& source);
  // Whether one of the files is the source's, unchanged.
  bool is_here(const SourceRecord& source) const;
  // Whether the file under its name has changed, and it has turned up under no other.
  bool may_be_missing(const SourceRecord& source) const;
  // Of the sources that a file begins with, it is a copy of the greatest by this.
  using Likeness = std::tuple<std::uint64_t, bool, std::int64_t, bool>;
  static Likeness likeness(const SourceRecord& source, const CheckedFile& file);
  void note_origin(SourceRecord& source, const NamedFile& named) const;

  // `predecessor` is the source that had its name. It is the next log if that has moved away.
  Result<> add_unknown(const NamedFile& named, const std::optional<SourceRecord>& predecessor, bool is_next_log);
  Result<> check_other_readings(const NamedFile& named) const;
  // False unless the file is a beginning of one of these sources, and all of its rows are stored.
  Result<bool> add_short_copy(const NamedFile& named, const std::set<std::string>& rivals);
  // Of the records with the file's first row.
  std::set<std::string> names_alike(const CheckedFile& file);
  void add_new(const NamedFile& named, std::vector<SourceTicket> replaced = {});
  Result<> go_on_with(const NamedFile& named, SourceRecord source);
  // Itself, or what it is a copy of, unless that has gone.
  std::optional<SourceRecord> source_of(const SourceRecord& record) const;
  void retire(SourceRecord& source);
  void forget(const std::string& name);

  Choices choices_;
  Level level_;
  std::uint32_t rescues_;
  const TextEnds* ends_;
  std::span<const NamedFile> files_;  // During add_all().
  std::map<std::string, SourceRecord> stored_;
  std::map<std::string, SourceRecord> wanted_;
  std::map<std::uint64_t, std::set<std::string>> by_first_row_;         // Of `wanted_`.
  std::set<std::string> unrivalled_;                                    // See SourceChange::starts_like_no_other.
  std::map<std::string, std::map<std::uint64_t, std::string>> inodes_;  // By folder, with their paths.
  std::set<std::uint64_t> new_ids_;
  std::set<std::string> new_logs_;  // First names that another file has taken.
  std::vector<FileStart> keyed_before_a_rescue_;
  std::set<std::string> retired_;
  std::set<std::string> replaced_;
  std::map<std::string, std::int64_t> passed_ns_;
  std::vector<std::optional<std::string>> of_files_;
  // Hashes of rows that a copy was said to have. That answer does not say which of several equal sources it is of.
  std::set<std::uint64_t> copied_by_answer_;
  SourceRecords trusted_starts_;      // Rows by which alone a file was taken for a copy.
  std::set<std::uint64_t> openings_;  // Hashes of those with which a later file showed another log to open.
  std::optional<SourceChange> open_question_;
  std::size_t at_ = 0;  // The file that is being added.
};

template <class... Arguments>
std::unexpected<Error> refuse(const NamedFile& named, fmt::format_string<Arguments...> why, Arguments&&... arguments) {
  return fail(Code::conflict, "ambiguous_source", "{}: {}. Nothing was stored", title_of(named.file.path()),
              fmt::format(why, std::forward<Arguments>(arguments)...));
}

// Whether it does not begin with the rows that its name last had.
Result<bool> is_new_under_its_name(const NamedFile& named);
// Refuses a Parquet file with keys whose path, bytes and options are those of its record, but whose keys are not.
Result<> check_keys_unchanged(const NamedFile& named, const SourceRecord& before);
// The first ticket of a source whose rows have no key.
SourceTicket new_ticket();
// The turn that ends this one.
FileTurn next_turn(const FileTurn& last, FileTurn::Sharers sharers = FileTurn::Sharers::none);
// Such as "--timezone=UTC --null=NA", or "no options".
std::string spell_options(const Query& options);

}  // namespace th::load
