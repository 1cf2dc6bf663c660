#pragma once

#include "cli/follow/options.h"
#include "cli/load/replacement.h"
#include "ingest/sources/feed_protocol.h"

namespace th::follow {

using Clock = std::chrono::steady_clock;

// From now on, the first SIGINT, SIGTERM or SIGHUP asks the follower to finish its batch and return.
void stop_on_signals();
bool is_stopping();
// Takes that request back, for the work that must precede the end. A second signal ends the program at once.
void put_off_stopping();
// It ends early if the follower is stopping.
void pause_for(Duration time);

// While nothing changes, the record is told so this often. That is the lag of an idle source.
inline constexpr Duration kReportInterval = 1s;

struct BadRecord {
  std::string position;  // As the source's own tools spell it.
  Error cause;
  std::string text;
};

// The one follower of a feed: it holds the latest ticket of the feed's record. One thread at a time.
//
// A record belongs to one table id. So a copy has a follower of its own, with a record in the stage, and the rows and
// their position take the table's place together.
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
  // Whether release 0.7.0 has stored rows of the feed, which would be read otherwise without its record.
  bool is_old_feed() const;
  // A new feed counts as copying from its first save on.
  void begin_with_a_copy() { state_.copying = !state_.has_been_whole(); }
  // For the follower of a stage, until its swap.
  void set_erased_rows(ErasedRows erased) { table_.set_erased_rows(erased); }
  // The next request saves this note before it stores any row.
  void set_note(Bytes note) { state_.note = std::move(note); }

  // How to read the feed's values. It changes nothing.
  Result<ReadOptions> choose_reading();
  // Makes the record if there is none, fences every earlier follower, and makes the choice of reading last. If
  // is_closed(), that takes --copy-again or --skip-lost.
  Result<> take_over();
  // Only its first two steps.
  Result<> fence_predecessors();
  // Whether a rescue may have taken changes that count as stored.
  bool is_closed() const { return is_closed_; }
  // Fences the source's followers, forgets its record and ends its mirror.
  Result<> end();

  // Whether the table is this source's mirror.
  bool has_mirror() const { return table_.mirror() == name_; }
  // Unless the table is this source's mirror, it must be empty or --copy-again be given.
  Result<> check_may_copy();
  // Shuts other writers out, or lets them in again. The rows stay.
  Result<> set_mirror(bool wanted);
  // Gives the follower of a new stage, which abandons that when it goes. It fails as check_may_copy() does.
  Result<Follower> begin_copy();
  // The stage takes the table's place as this source's mirror, and this follower goes on with the stage's record. If
  // the answer is lost, keep_trying() finds out which of the two has the name.
  Result<> swap(Follower stage);
  // Whether it is only to complete the transactions that are stored in part.
  bool is_finishing() const { return is_finishing_ || options_->end; }
  void begin_finishing() { is_finishing_ = true; }
  // True from a start with --copy-again until a swap.
  bool owes_copy() const { return owes_copy_; }

  // Saves state() in the record, and stores the batch, after which the state is `next`. It waits for as long as the
  // cluster is away.
  Result<ChangesOutcome> send(ChangeBatch batch, FeedState next, TransactionStep step = TransactionStep::none);
  // Saves this state at once.
  Result<> save(FeedState state);

  // For a feed with one lane: the end of a batch that some of its partitions have and others lack. It changes nothing.
  Result<std::optional<FeedPosition>> find_cut_batch();
  // Whether a partition has changes beyond state().
  Result<bool> is_behind_partitions() {
    return table_.is_ahead_of(client_, {.name = name_, .ticket = ticket_, .feed = state_});
  }
  // If there is one, all partitions refuse reads until a follower gets beyond it. False if there is none.
  Result<bool> hide_cut_batch();

  // Runs the session until it succeeds: again if the table is altered, or after an error that may pass. Between two
  // runs, table() is read anew.
  Result<> keep_trying(const std::function<Result<>()>& session);
  // Appends them to the file of rejects, durably. Without one, the first is the error.
  Result<> reject(std::span<const BadRecord> records) const;

 private:
  Follower(const Options& options, Client client, load::RemoteTable table, std::string name)
      : options_(&options), client_(std::move(client)), table_(std::move(table)), name_(std::move(name)) {}
  Result<ChangesOutcome> apply(const FeedRequest& request);
  Result<ChangesOutcome> take_step(CutStep step);
  Result<> read_record();
  Result<> take_ticket();
  // While a copy is owed, it has the schema of that.
  Result<load::RemoteTable> open_table();
  Result<> read_table_again();
  // Since it was read. Then no error is final, as it may rest on the old definition.
  bool has_been_altered();
  void become_successor();
  Result<std::optional<SourceRecord>> find_end_mark();
  Result<> leave_end_mark();
  Result<> note_dates();
  Result<> change_record(const SourceRecord& expected, SourceRecord wanted);
  bool is_topic() const { return options_->place.starts_with("kafka:"); }

  const Options* options_;
  Client client_;
  load::RemoteTable table_;
  std::string name_;
  std::optional<SourceRecord> record_;  // As it was last read or taken.
  SourceTicket ticket_;
  FeedState state_;
  load::Query reading_;             // For the record.
  bool rests_on_no_dates_ = false;  // That choice does. See kNoDates.
  std::shared_ptr<std::atomic<bool>> saw_utc_date_ = std::make_shared<std::atomic<bool>>();
  std::uint64_t saves_ = 0;      // That the record has taken.
  std::int64_t current_us_ = 0;  // As of the last request that succeeded.
  bool is_closed_ = false;
  bool owes_copy_ = false;
  bool is_finishing_ = false;
  std::string new_schema_;  // For that copy.
  std::shared_ptr<const Descriptor> rejects_;
  std::optional<load::Replacement> stage_;  // If it is the follower of one.
  std::unique_ptr<Follower> successor_;     // That of the last stage whose swap may have happened.
};

}  // namespace th::follow
