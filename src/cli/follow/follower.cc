#include "cli/follow/follower.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/check.h"
#include "catalog/staging.h"
#include "cli/descriptors.h"
#include "cli/follow/feed_options.h"
#include "cli/load/delta_mirror.h"
#include "cli/load/named_files.h"
#include "cli/printing.h"
#include "ingest/sources/column_changes.h"
#include "ingest/sources/source_protocol.h"

namespace th::follow {
namespace {

constexpr Duration kShortestRetryPause = 100ms;
constexpr Duration kLongestRetryPause = 2s;
// Each try that fails has lost to another command.
constexpr int kMostTries = 16;
// The record that a topic's end leaves has this option. See leave_end_mark().
constexpr const char* kUtcDates = "utc_dates";

std::atomic<bool> stopping = false;

// A table that has gone may be a stage. If not, the next reading of the table says so.
bool may_pass(const Error& error) {
  return error.retryable() || error.reason == kBeingReplaced || error.reason == kStageGone ||
         error.reason == "unknown_table";
}

// Only then may a column be dropped under it. A follower of PostgreSQL asks for the table's columns alone.
bool ignores_unknown_columns(const Options& options) {
  const auto given = options.reading.file.read.find(kIgnoringOption);
  return (options.place.starts_with("postgres") && options.place.contains("://")) ||
         (given != options.reading.file.read.end() && given->second == "ignore");
}

}  // namespace

void stop_on_signals() {
  struct sigaction action{};
  action.sa_handler = [](int /*number*/) { stopping = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction before{};
    sigaction(number, nullptr, &before);
    if (before.sa_handler != SIG_IGN) sigaction(number, &action, nullptr);  // As under nohup.
  }
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
}

bool is_stopping() { return stopping; }

void put_off_stopping() { stopping = false; }

void pause_for(Duration time) {
  for (const auto end = Clock::now() + time; !stopping && Clock::now() < end;)
    std::this_thread::sleep_until(std::min(end, Clock::now() + kShortestRetryPause));
}

Result<Follower> Follower::open(const Options& options, std::string name) {
  Client client = TH_TRY(Client::open(options.client));
  load::RemoteTable table = TH_TRY(load::RemoteTable::open_to_write(client, options.table));
  client.outlast_restarts();
  Follower follower(options, std::move(client), std::move(table), std::move(name));
  follower.owes_copy_ = options.copy_again;
  follower.new_schema_ = TH_TRY(load::read_schema_file(options.schema));
  TH_TRY(follower.table_.plan_schema(follower.new_schema_, options.forget_deleted));
  if (!options.rejects.empty()) {
    Descriptor file(::open(options.rejects.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
    if (!file) return system_failure("open", options.rejects, errno);
    follower.rejects_ = std::make_shared<Descriptor>(std::move(file));
  }
  TH_TRY(follower.read_record());
  return follower;
}

Result<load::RemoteTable> Follower::open_table() {
  load::RemoteTable table = TH_TRY(load::RemoteTable::open_to_write(client_, table_.name()));
  if (!successor_ || table.id() != successor_->table_.id())
    TH_TRY(table.plan_schema(new_schema_, options_->forget_deleted));
  return table;
}

Result<> Follower::read_record() {
  const SourceRecords found = TH_TRY(table_.find_sources(client_, {&name_, 1}));
  record_ = found.empty() ? std::nullopt : std::optional(found.front());
  if (record_ && !record_->feed)
    return fail(Code::conflict, "bad_source", "{} is the name of a loaded file; give another --source", name_);
  ticket_ = record_ ? record_->ticket : SourceTicket();
  state_ = record_ ? *record_->feed : FeedState();
  is_closed_ = record_ ? *record_->losses != table_.losses() : table_.is_closed();
  return {};
}

bool Follower::is_old_feed() const {
  return record_ && state_.changes > 0 && is_of_old_feed(options_in_force(table_.schema(), *record_));
}

Result<std::optional<SourceRecord>> Follower::find_end_mark() {
  const SourceRecords marks = TH_TRY(table_.find_sources(client_, std::array{"ended:" + name_}));
  return marks.empty() ? std::nullopt : std::optional(marks.front());
}

// A topic is read anew into the rows that stay, and no option can say that their dates were read in UTC.
Result<> Follower::leave_end_mark() {
  SourceChange change{.expected = TH_TRY(find_end_mark())};
  if (may_have_utc_dates(table_.schema(), options_in_force(table_.schema(), record_.value())))
    change.wanted = SourceRecord{.name = "ended:" + name_, .options = {{kUtcDates, "true"}}};
  return change.expected == change.wanted ? Result<>() : table_.change_sources(client_, {&change, 1});
}

Result<> Follower::note_dates() {
  if (!*saw_utc_date_ || !reading_.contains(kNoDates)) return {};
  const SourceRecords found = TH_TRY(table_.find_sources(client_, {&name_, 1}));
  if (found.empty() || found.front().ticket != ticket_) return feed_fenced();
  SourceRecord wanted = found.front();
  wanted.options.erase(kNoDates);
  TH_TRY(change_record(found.front(), std::move(wanted)));
  reading_.erase(kNoDates);
  return {};
}

Result<> Follower::change_record(const SourceRecord& expected, SourceRecord wanted) {
  const Result<> changed = table_.change_sources(client_, std::array{SourceChange{expected, wanted}});
  if (changed) record_ = std::move(wanted);
  return !changed && changed.error().reason == kSourceChanged ? feed_fenced() : changed;
}

Result<ReadOptions> Follower::choose_reading() {
  // An option that is left out keeps its value, also where another value would be taken.
  load::Query given = options_->reading.file.read;
  if (record_) given.merge(kept_options(record_->options));
  const std::optional<SourceRecord> ended = owes_copy_ ? std::nullopt : TH_TRY(find_end_mark());
  // Release 0.8.0 left such a record at each --end, with the options by which the stored rows were read.
  if (!record_ && ended && !ended->options.contains(kUtcDates)) {
    return fail(
        Code::conflict, "bad_source",
        "an earlier release has ended {}, and its rows stay. Read with other options, or if release 0.7.0 stored "
        "them, they may get other keys and be stored twice. To read it all the same, run: tallyhost source "
        "forget {} {}",
        printable(name_), table_.name(), load::shell_word(ended->name));
  }
  std::optional<load::Query> before;
  // The count of changes is saved only after their batch.
  if (record_ && !owes_copy_ &&
      (state_.changes > 0 || !state_.sent.empty() || (!record_->options.empty() && TH_TRY(table_.has_rows(client_)))))
    before = options_in_force(table_.schema(), *record_);
  if (before && is_closed_) before->erase(kNoDates);  // A rescue may have put the record back.
  rests_on_no_dates_ = before && before->contains(kNoDates);
  reading_ = TH_TRY(options_to_record(table_.schema(), given, before, has_mirror()));
  if (!before && ended && ended->options.contains(kUtcDates) && TH_TRY(table_.has_rows(client_)))
    keep_utc_dates(reading_);
  if (!before && is_topic()) {
    const bool is_bound = record_ && record_->options.contains(kFirstTableVersion);
    reading_[kFirstTableVersion] =
        is_bound ? record_->options.at(kFirstTableVersion) : std::to_string(table_.version());
    reading_[kIsoTimes] = "local";
  }
  ReadOptions reading = TH_TRY(options_to_read_with(given, reading_));
  reading.saw_utc_date = saw_utc_date_;
  return reading;
}

Result<> Follower::take_ticket() {
  for (int tries = 1;; ++tries) {
    TakeFeed take = table_.next_take(name_, ticket_);
    if (ticket_.id == 0) take.ticket = load::new_ticket();
    const auto taken = table_.use(client_, take);
    if (taken && taken->size() != 1) return not_from_a_node();
    if (taken) {
      record_ = taken->front();
      ticket_ = take.ticket;
      state_ = taken->front().feed.value_or(FeedState());
      saves_ = state_.saves;
      current_us_ = state_.current_us;
      return {};
    }
    if (taken.error().reason != kSourceChanged || tries == kMostTries) return std::unexpected(taken.error());
    TH_TRY(read_record());
  }
}

// One that was killed may have left a swap on its way. So its stage is voided, unless that has just become the table.
Result<> Follower::fence_predecessors() {
  for (int tries = 1;; ++tries) {
    Result<> taken = take_ticket();
    if (stage_ || (!taken && !may_pass(taken.error()))) return taken;
    load::RemoteTable now = TH_TRY(load::RemoteTable::open_to_write(client_, table_.name()));
    const bool is_own = now.mirror() == name_;
    if (!is_own || tries == kMostTries || (now.id() == table_.id() && !now.stage_id())) return taken;
    if (now.stage_id()) std::ignore = load::Replacement::begin(client_, now, name_);
    table_ = TH_TRY(open_table());
    TH_TRY(read_record());
  }
}

Result<> Follower::take_over() {
  if (is_closed_ && !owes_copy_ && !options_->skip_lost) {
    return fail(Code::conflict, kSourceClosed,
                "nodes have been declared lost, so table {} may lack changes that it had stored. To copy a mirror "
                "anew, give --copy-again once. To go on with a topic without them, give --skip-lost once; after a run "
                "with --end, that reads it from its start",
                table_.name());
  }
  TH_TRY(fence_predecessors());
  if (owes_copy_) return {};  // The choice of reading is for the copy alone.
  const SourceRecord taken = record_.value_or(SourceRecord());
  SourceRecord wanted = taken;
  if (rests_on_no_dates_ && !taken.options.contains(kNoDates) && reading_.erase(kNoDates) == 0)
    return fail(Code::conflict, kSourceChanged, "the last follower has just stored a date; run this command again");
  if (reading_.contains(kNoDates)) reading_[kNoDates] = std::to_string(ticket_.generation);
  wanted.options = reading_;
  wanted.options.erase(kIgnoringOption);
  if (ignores_unknown_columns(*options_)) wanted.options[kIgnoringOption] = "ignore";
  if (options_->skip_lost) wanted.losses.set(table_.level(), table_.losses());
  is_closed_ = *wanted.losses != table_.losses();
  return wanted == taken ? Result<>() : change_record(taken, std::move(wanted));
}

Result<> Follower::end() {
  const SourceTicket own = ticket_;
  TH_TRY(read_record());
  if (!record_ && !has_mirror()) {
    TH_TRY(load::check_no_other_mirror(table_, name_));
    fmt::print("Table {} does not follow {}.\n", table_.name(), printable(name_));
    return {};
  }
  if (record_) {
    if (record_->ticket != own)
      return fail(Code::conflict, kSourceChanged, "another command has taken over {} meanwhile", printable(name_));
    if (is_topic()) TH_TRY(leave_end_mark());
    TH_TRY(table_.forget(client_, *record_));
  }
  TH_TRY(set_mirror(false));
  fmt::print("Table {} no longer follows {}. Its rows stay.\n", table_.name(), printable(name_));
  return {};
}

Result<> Follower::check_may_copy() {
  if (has_mirror()) return {};
  for (const SourceRecord& other : options_->copy_again ? TH_TRY(table_.all_sources(client_)) : SourceRecords()) {
    if (!other.feed || other.name == name_) continue;
    return fail(Code::conflict, "other_sources",
                "table {} also follows {}, and a mirror has one source. Run the command of that one with --end",
                table_.name(), printable(other.name));
  }
  if (options_->copy_again || !TH_TRY(table_.has_rows(client_))) return {};
  return fail(Code::conflict, "has_rows",
              "table {} has rows, and a mirror has only those of its source. To replace them with a new copy while "
              "calls go on, give --copy-again once{}",
              table_.name(), options_->place.starts_with("kafka:") ? ". To keep them, give --keep-rows" : "");
}

Result<> Follower::set_mirror(bool wanted) {
  if (wanted == has_mirror()) return {};
  return wanted ? table_.set_mirror(client_, name_) : table_.end_mirror(client_, name_);
}

Result<Follower> Follower::begin_copy() {
  TH_CHECK(!stage_);
  TH_TRY(check_may_copy());
  load::Replacement stage = TH_TRY(load::Replacement::begin(client_, table_, name_));
  TH_TRY(check_may_copy());  // Only now are other writers shut out.
  TH_TRY(save(state_));      // A successor may have looked for a stage already.
  Follower copier(*options_, TH_TRY(Client::open(options_->client)), stage.table(), name_);
  copier.client_.outlast_restarts();
  copier.stage_ = std::move(stage);
  copier.reading_ = reading_;
  copier.saw_utc_date_ = saw_utc_date_;
  copier.rejects_ = rejects_;
  TH_TRY(copier.take_over());
  copier.begin_with_a_copy();
  return copier;
}

Result<> Follower::swap(Follower stage) {
  std::optional<load::Replacement> replacement = std::exchange(stage.stage_, std::nullopt);
  TH_CHECK(replacement.has_value());
  stage.set_erased_rows(ErasedRows::come_back);
  successor_ = std::make_unique<Follower>(std::move(stage));
  TH_TRY(replacement->swap(client_));
  become_successor();
  return {};
}

void Follower::become_successor() { *this = std::move(*std::exchange(successor_, nullptr)); }

Result<> Follower::read_table_again() {
  load::RemoteTable now = TH_TRY(open_table());
  if (successor_ && now.id() == successor_->table_.id()) become_successor();
  if (now.id() != table_.id())
    return fail(Code::not_found, "table_gone", "table {} has been dropped or replaced", table_.name());
  table_ = std::move(now);
  return {};
}

Result<ChangesOutcome> Follower::send(ChangeBatch batch, FeedState next, TransactionStep step) {
  if (is_closed_ && owes_copy_ && batch.changes.empty()) {  // Its record takes nothing more.
    state_ = std::move(next);
    return ChangesOutcome();
  }
  TH_CHECK(batch.changes.empty() || table_.planned_schema().empty());
  if (!batch.changes.empty()) TH_TRY(note_dates());
  state_.saves = saves_ + 1;
  if (step == TransactionStep::goes_on) state_.sent = next.sent;
  FeedRequest request{{hash_of_source_name(name_), ticket_, state_}, table_.stored_columns(), std::move(batch)};
  request.transaction_step.set(table_.level(), step);
  ChangesOutcome outcome = TH_TRY(apply(request));
  ++saves_;
  current_us_ = next.current_us;
  state_ = std::move(next);
  return outcome;
}

Result<ChangesOutcome> Follower::apply(const FeedRequest& request) {
  while (true) {
    Result<ChangesOutcome> outcome = table_.apply(client_, request);
    if (outcome || !outcome.error().retryable() || stopping) return outcome;
    fmt::print(stderr, "Still waiting for the cluster: {}\n", outcome.error().detail);
  }
}

Result<ChangesOutcome> Follower::take_step(CutStep step) {
  FeedRequest request{{hash_of_source_name(name_), ticket_, {.era = state_.era}}, table_.stored_columns()};
  request.cut_step.set(table_.level(), step);
  return request.cut_step.is_left_out() ? ChangesOutcome() : apply(request);
}

Result<std::optional<FeedPosition>> Follower::find_cut_batch() {
  if (is_closed_ || state_.positions.size() != 1) return std::nullopt;
  TH_TRY(read_table_again());
  const LastBatch last = *TH_TRY(take_step(CutStep::ask)).last_batch;
  return last.is_cut_after(state_.positions.front()) ? std::optional(last.mark.end) : std::nullopt;
}

Result<bool> Follower::hide_cut_batch() {
  const std::optional<FeedPosition> end = TH_TRY(find_cut_batch());
  if (!end) return false;
  TH_TRY(save(state_));  // A request that has failed may have used up the number of this save.
  FeedState state = state_;
  state.sent[0] = std::max(state.sent[0], *end);
  TH_TRY(save(std::move(state)));
  std::ignore = TH_TRY(take_step(CutStep::hide));
  return true;
}

Result<> Follower::save(FeedState state) {
  state_ = std::move(state);
  std::ignore = TH_TRY(send({}, state_));
  return {};
}

bool Follower::has_been_altered() {
  const Result<load::RemoteTable> now = load::RemoteTable::open(client_, table_.name());
  return now && now->id() == table_.id() && now->version() > table_.version();
}

Result<> Follower::keep_trying(const std::function<Result<>()>& session) {
  std::string told;
  for (Duration pause = kShortestRetryPause; !stopping; pause = std::min(2 * pause, kLongestRetryPause)) {
    const auto began = Clock::now();
    Result<> outcome = read_table_again();
    if (!outcome && !outcome.error().retryable()) return outcome;
    // A follower that has been fenced must learn that before it takes anything from its successor.
    if (outcome) outcome = save(state_);
    if (outcome) outcome = session();
    if (outcome) break;
    if (outcome.error().reason == kTableAltered || (!may_pass(outcome.error()) && has_been_altered())) {
      state_.current_us = current_us_;  // Nothing says that a new column is current too.
      continue;
    }
    if (!may_pass(outcome.error())) return outcome;
    if (Clock::now() - began > kLongestRetryPause) pause = kShortestRetryPause;
    if (std::exchange(told, outcome.error().detail) != outcome.error().detail || pause == kShortestRetryPause)
      fmt::print(stderr, "Trying again: {}\n", printable(told));
    pause_for(pause);
  }
  return {};
}

Result<> Follower::reject(std::span<const BadRecord> records) const {
  using Json = nlohmann::ordered_json;
  std::string lines;
  for (const BadRecord& record : records) {
    const Error cause = load::explain(record.position, false, record.cause).error();
    if (!rejects_) {
      return fail(Code::bad_request, cause.reason, "{}. To set such records aside and go on, give --rejects FILE",
                  printable(cause.detail));
    }
    const Json line{{"source", name_},
                    {"position", record.position},
                    {"cause", cause.detail.substr(record.position.size() + 2)},
                    {"record", record.text}};
    lines += line.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
  }
  if (lines.empty()) return {};
  TH_TRY(write_fully(*rejects_, lines, options_->rejects));
  // A pipe or a terminal has nothing to sync.
  if (fdatasync(rejects_->get()) != 0 && errno != EINVAL) return system_failure("sync", options_->rejects, errno);
  return {};
}

}  // namespace th::follow
