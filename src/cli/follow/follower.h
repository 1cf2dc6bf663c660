#pragma once

#include "cli/follow/options.h"
#include "ingest/sources/feed_protocol.h"

namespace th::follow {

using Clock = std::chrono::steady_clock;

// From now on, the first SIGINT, SIGTERM or SIGHUP asks the follower to finish its batch and return.
void stop_on_signals();
bool is_stopping();
// It ends early if the follower is stopping.
void pause_for(Duration time);

// While nothing changes, the record is told so this often. That is the lag of an idle source.
inline constexpr Duration kReportInterval = 1s;

// The name of a record that only says that the table has rows of this source, which has been ended.
inline std::string ended_mark(std::string_view source) { return fmt::format("ended:{}", source); }
// The same for a database that has been forgotten. Other sources may erase its rows.
inline std::string forgotten_mark(std::string_view source) { return fmt::format("forgotten:{}", source); }
// --source can give a file or a feed such a name too.
inline bool is_forgotten_mark(const SourceRecord& record) {
  return record.name.starts_with(forgotten_mark("")) && record == SourceRecord{record.name};
}

struct BadRecord {
  std::string position;  // As the source's own tools spell it.
  Error cause;
  std::string text;
};

// The one follower of a feed: it holds the latest ticket of the feed's record. One thread at a time.
class Follower {
 public:
  // The options outlive it.
  static Result<Follower> open(const Options& options, std::string name);

  const Options& options() const { return *options_; }
  const load::RemoteTable& table() const { return table_; }
  Client& client() { return client_; }
  const std::string& name() const { return name_; }
  std::uint64_t id() const { return ticket_.id; }
  // As of the last batch that is stored. It is empty for a feed without a record.
  const FeedState& state() const { return state_; }
  // A new feed counts as copying from its first save on.
  void begin_with_a_copy() { state_.copying = !state_.has_been_whole(); }
  // From the clear of a source that is copied anew, no call reads the table until this.
  Result<> end_copy() { return table_.end_copy(client_, name_, ticket_, state_.era); }
  // The next request saves this note before it stores any row.
  void set_note(Bytes note) { state_.note = std::move(note); }

  // Whether the table is this source's mirror.
  bool has_mirror() const;
  // Whether a rescue may have taken changes that the record counts as stored. Only a copy or the user's word goes on.
  bool is_closed() const;
  // The stop for a first start: unless the table is this source's mirror, it must be empty or --copy-again be given.
  Result<> check_may_copy();
  // Gives the follower of a new stage, with a new record that has the same options. Its destruction abandons the stage.
  // It checks check_may_copy() again once other writers are shut out.
  Result<Follower> begin_copy();
  // The stage takes the table's place as this source's mirror, and this follower goes on with the stage's record. If
  // the answer is lost, keep_trying() finds out which of the two tables has the name before it runs the session again.
  Result<> swap(Follower stage);
  // True from a start with --copy-again until a swap.
  bool owes_copy() const;
  // For --end: fences the source's followers, ends its mirror and forgets its record.
  Result<> end();

  // Makes the record if there is none, and fences every earlier follower.
  Result<> take_over();
  // With `leaves_mark`, or if it has kept options, a record of the name ended_mark() stays for its rows.
  // That also gets the entries of `more`.
  Result<> forget(bool leaves_mark = false, load::Query more = {});
  // How to read the feed's values. `anew` is for a feed whose stored rows are about to go. It changes nothing.
  Result<ReadOptions> choose_reading(bool anew);
  // Makes that choice last. It follows take_over(), and comes before any row. The entries of `more` are kept with it.
  Result<> record_reading(const load::Query& more = {});
  // For what erases all rows of the table. The rows of the sources in `given_up` may go.
  Result<> check_sole_source(std::span<const std::string> given_up = {}, WatchStep watch = WatchStep::none);
  // The same, just before a clear. From level 2 on, no partition that others write to afterwards is emptied.
  Result<> prepare_clear();
  // Sends a clear again that some partitions may have applied. It is true if all have by now.
  Result<bool> finish_clear(ChangeBatch clear);
  Result<std::uint32_t> partitions();

  // Saves state() in the record, and stores the batch, after which the state is `next`. It waits for as long as the
  // cluster is away.
  Result<ChangesOutcome> send(ChangeBatch batch, FeedState next);
  // Saves this state at once.
  Result<> save(FeedState state);

  // Runs the session until it succeeds: again if the table is altered, or after an error that may pass.
  Result<> keep_trying(const std::function<Result<>()>& session);
  // The same for a session that reads with these options. Once an upgrade has finished, it lifts their `may_go_back`.
  Result<> keep_reading(ReadOptions& reading, const std::function<Result<>()>& session);
  // Appends them to the file of rejects, durably. Without one, the first is the error.
  Result<> reject(std::span<const BadRecord> records) const;

 private:
  Follower(const Options& options, Client client, load::RemoteTable table, std::string name)
      : options_(&options), client_(std::move(client)), table_(std::move(table)), name_(std::move(name)) {}
  Result<std::optional<SourceRecord>> read_record();
  Result<> note_heeded(const SourceRecord& taken);  // See kHeededBy.
  Result<SourceRecords> find_ended_mark();
  Result<> learn_level();
  Level level() const { return std::max(table_.level(), learned_level_); }
  // It has no batch, and changes nothing in the record.
  FeedRequest bare_request() const;

  const Options* options_;
  Client client_;
  load::RemoteTable table_;
  std::string name_;
  SourceTicket ticket_;
  FeedState state_;
  load::Query reading_;          // For the record.
  std::uint64_t saves_ = 0;      // That the record has taken.
  std::int64_t current_us_ = 0;  // As of the last request that succeeded.
  std::uint32_t partitions_ = 0;
  Level learned_level_ = kFirstLevel;  // An upgrade may have finished since `table_` was read.
  Descriptor rejects_;
};

}  // namespace th::follow
