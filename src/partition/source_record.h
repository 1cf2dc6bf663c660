#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/level.h"
#include "base/result.h"

// A source is a file, or any other feed whose rows have positions from 1 up. docs/loading.md has the user's view.
namespace th {

// One use of a source. Whoever holds an older one is fenced: it stores no row, and moves no position.
struct SourceTicket {
  std::uint64_t id = 0;          // Random. It stands for the source in the `_digest` of its rows.
  std::uint64_t generation = 0;  // It rises when the rows are sent anew, and when their deletion begins.

  // A followed file whose rows have keys has no id, but a random generation.
  SourceTicket in_partitions() const { return {id != 0 ? id : generation, generation}; }
  bool operator==(const SourceTicket&) const = default;
};

// A *feed* is a log that `tallyhost follow` reads. Its changes have an order within each of its *lanes*, such as the
// partitions of a topic.
struct FeedPosition {
  std::uint64_t major = 0;  // A place in the log, from which it can be read again.
  std::uint64_t minor = 0;  // The number of a change there, from 1.

  auto operator<=>(const FeedPosition&) const = default;
};
inline constexpr std::size_t kMostLanes = 512;

struct FeedState {
  static constexpr std::size_t kMostNoteBytes = 8192;  // So much fits kLongRecordBytes beside any positions.

  std::uint64_t saves = 0;              // Of this state. A late copy of an earlier one changes nothing.
  std::uint64_t era = 0;                // It rises when the positions start again.
  std::vector<FeedPosition> positions;  // By lane. Every partition has acknowledged the changes up to there.
  // For a sole lane: a transaction may have been sent in part, up to here. It is saved before that batch is stored, so
  // the next follower knows that it owes a TransactionStep::ends.
  std::map<std::uint32_t, FeedPosition> sent;
  std::int64_t current_us = 0;  // The table has all that its source had at this time.
  std::uint64_t changes = 0;    // So far, like the next.
  std::uint64_t rejected = 0;
  bool copying = false;
  Bytes note;  // For the follower alone.

  // Until then, `current_us` is only the time at which the feed began.
  bool has_been_whole() const { return saves > 0 && !copying; }
  bool operator==(const FeedState&) const = default;
};
using FeedStates = std::map<std::string, FeedState>;  // By name.

// Lets a load read a grown file from the end of its loaded rows.
struct ReadingEnd {
  std::uint64_t reading = 0;        // A hash of the format and the options.
  std::uint64_t opening_bytes = 0;  // Of the header, and what stands above it.
  std::uint64_t unread_bytes = 0;   // Of an unfinished last line.
  std::uint64_t lines = 0;          // Between the two.
  std::uint32_t evidence = 0;       // See Survey.

  bool operator==(const ReadingEnd&) const = default;
};

// The bytes from which a file's rows were read. A file that still begins with them has not been replaced, even if they
// now give other rows.
struct FileBytes {
  std::uint64_t size_bytes = 0;  // Zero if they are not known.
  std::uint32_t crc = 0;
  bool ends_in_a_row = false;  // Its last row had no line end, and so may have been half of one.
  std::optional<ReadingEnd> end;

  bool operator==(const FileBytes&) const = default;
};

// When a file's rows last grew, or zero. Only the records of release 0.8.0 have the other fields.
struct FileOrigin {
  std::int64_t modified_ns = 0;
  std::int64_t born_ns = 0;
  std::uint64_t first_name = 0;
  std::uint64_t inode = 0;
  bool renamed = false;

  bool operator==(const FileOrigin&) const = default;
};

// How a file's rows were read and stored, where the rest of its record does not show that.
struct LoadFacts {
  bool skipped = false;  // Rows before the position may have given way to stored ones with other values.
  // Not zero if the file has values that are not stored, in columns that came after their rows. It is kShiftedRows if
  // the table now takes rows that it had rejected, so that the stored ones have other numbers than a new reading gives.
  static constexpr std::uint64_t kShiftedRows = 2;
  std::uint64_t unstored_hash = 0;
  bool notes_own_numbers = false;    // Otherwise `half_numbered` misses a row that brought both numbers.
  std::uint64_t unpacked_bytes = 0;  // Of a packed text, like the next.
  std::uint32_t unpacked_crc = 0;
  // Only the records of release 0.8.0 have the rest.
  std::vector<std::uint32_t> opening;
  // The earlier versions of an edited file, the latest last. A rescue may undo their deletion in some partitions.
  std::vector<SourceTicket> replaced;
  std::uint64_t doubted_rows = 0;
  std::string delta_path;

  bool operator==(const LoadFacts&) const = default;
};

// Only in the records of release 0.8.0, which had turns for each file. See DrawTurn.
struct FileTurn {
  enum class Sharers : std::uint8_t { none, adding_loads, followers };

  SourceTicket ticket;
  Sharers sharers = Sharers::none;

  bool operator==(const FileTurn&) const = default;
};
// Each is the id of a counter, and a number from it. See DrawTurn.
using Turns = std::vector<SourceTicket>;

// It outlives the source's rows, and holds none of their values. The hashes are those of ingest/sources/row_run.h.
struct SourceRecord {
  std::string name;
  SourceTicket ticket;
  std::map<std::string, std::string> options;  // With which it is read.
  std::uint32_t columns = 0;                   // That the table had when it was hashed.
  std::uint64_t first_row = 0;                 // A hash.
  std::uint64_t rows = 0;                      // That a load means to store,
  std::uint64_t hash = 0;                      // and their hash.
  std::uint64_t position = 0;                  // Every partition has acknowledged the rows up to here.
  std::uint64_t adopted_rows = 0;              // The first ones, which an earlier release stored under other numbers.
  bool deleting = false;
  bool half_numbered = false;  // Some row brought its own `_row` or `_digest`, so only its file can find it.
  // Only of earlier releases, like the next. If set, this is no source. It says which rows a file of this name had when
  // it was taken for a copy of the source with this ticket's id, whose first name this is.
  std::optional<std::string> copy_of;
  std::uint64_t inode = 0;
  std::optional<FeedState> feed;  // If set, it has only a name, a ticket and options beside this.
  FileBytes bytes;
  Since<2, FileOrigin> origin;
  Since<2, LoadFacts> facts;
  Since<2, FileTurn> turn;
  // The mark of the declared losses under which the operator last vouched for it. A feed's starts as its table's. A
  // file may be loaded while this or its table's is the cluster's present mark, and a feed only while this one is.
  Since<3, std::uint64_t> losses;

  // Otherwise its rows have keys, which alone decide what is stored.
  bool numbers_rows() const { return ticket.id != 0 && !feed; }
  // A new schema gives its rows other hashes. Until its file is read again, only its bytes tell it.
  void forget_hashes() { columns = first_row = hash = 0; }
  bool has_only_bytes() const { return columns == 0 && rows > 0; }
  // Whether rows of the version that its file has last replaced may still be stored. They go before the position moves.
  bool is_correcting() const { return !facts->replaced.empty() && position == 0; }
  bool operator==(const SourceRecord&) const = default;
};

// Only in the entries of release 0.8.0: what a partition that has taken rows of a file knows of its record.
struct SourceTrace {
  std::uint64_t key = 0;  // The source's id, or if the rows have keys a hash of its name and its first row.
  std::uint64_t generation = 0;
  std::uint64_t rows = 0;  // Known only if they have keys.

  auto operator<=>(const SourceTrace&) const = default;
};
using SourceTraces = std::vector<SourceTrace>;

// The most that an encoded record takes without its name, from level 2 on. Until then it must fit a user's string.
inline constexpr std::uint32_t kLongRecordBytes = 32768;

// The name of a record that only says that the files which earlier releases loaded have records too.
inline constexpr std::string_view kAdoptionMark;

// Stands for a name where that would be too long. It is stored, so its arithmetic is fixed for ever.
std::uint64_t hash_of_source_name(std::string_view name);

// Gives the records with these names, and for each of these first rows up to kMostAlike that have it.
struct FindSources {
  // A loader reads a file once more for each, so more would only be slow. The user can still name the right one.
  static constexpr std::size_t kMostAlike = 16;

  std::vector<std::string> names;
  std::vector<std::uint64_t> first_rows;
};

// Gives the next kPage records by the hashes of their names.
struct ListSources {
  static constexpr std::size_t kPage = 1000;  // At most 36 MiB, which fits any message.

  std::uint64_t from_hash = 0;
};

struct SourceChange {
  std::optional<SourceRecord> expected;  // Its position may have moved since.
  std::optional<SourceRecord> wanted;    // Of the same name. Nothing forgets the source.
  bool starts_like_no_other = false;     // It fails if a record of another name has the wanted first row.
};

// Makes all of the changes or, with kSourceChanged, none. One that has been made already passes. Under one ticket,
// a position never goes back.
struct ChangeSources {
  std::vector<SourceChange> changes;
};

// Raises the position and gives the record, or fails with kSourceFenced.
struct AdvanceSource {
  std::uint64_t name_hash = 0;
  SourceTicket ticket;
  std::uint64_t position = 0;
};

// Gives a feed's record the next generation, or makes it with the first, and gives it. It fails with kSourceChanged
// unless the ticket is that one. So a late copy fences no later follower.
struct TakeFeed {
  static constexpr std::size_t kMostFeeds = 256;  // Of one table. They are kept in memory, and `status` lists them.

  std::string name;
  SourceTicket ticket;
  std::int64_t now_us = 0;
};

// Saves the state, or fails with kSourceFenced.
struct AdvanceFeed {
  std::uint64_t name_hash = 0;
  SourceTicket ticket;
  FeedState state;
};

using SourceRequest = std::variant<FindSources, ListSources, ChangeSources, AdvanceSource, TakeFeed, AdvanceFeed>;
using SourceRecords = std::vector<SourceRecord>;

// Reasons of Code::conflict.
inline constexpr const char* kSourceChanged = "source_changed";
inline constexpr const char* kSourceFenced = "source_fenced";
inline constexpr const char* kSourceDeleting = "source_deleting";  // Its deletion has begun, and must be finished.
inline constexpr const char* kSourceClosed = "source_closed";      // By a rescue. See SourceRecord::losses.
inline constexpr const char* kOvertaken = "overtaken";             // By a later turn. See DrawTurn.

inline std::unexpected<Error> source_fenced() {
  return fail(Code::conflict, kSourceFenced,
              "another command has since deleted, forgotten or replaced its source, or begun to send it anew");
}

inline std::unexpected<Error> overtaken() {
  return fail(Code::conflict, kOvertaken, "a later command has begun to replace or delete rows of the table");
}

inline std::unexpected<Error> feed_closed() {
  return fail(Code::conflict, kSourceClosed,
              "nodes have been declared lost, and the table may lack changes that it had acknowledged. Follow a "
              "database with --copy-again, or a topic with --skip-lost");
}

inline std::unexpected<Error> feed_fenced() {
  return fail(Code::conflict, kSourceFenced, "another follower has taken this source over, or it has been forgotten");
}

// Says that a write holds all that one partition gets of a source's rows after `after`, through `through`.
struct SourceSpan {
  SourceTicket ticket;
  std::uint64_t position = 0;  // Of the record, a moment ago.
  std::uint64_t after = 0;
  std::uint64_t through = 0;
  std::vector<std::uint32_t> steps;  // To each row's position, from that of the row before it or from `after`.
  bool lasts = false;                // Whether the partition remembers it until it hears of a position beyond it.
};

}  // namespace th
