#include "cli/follow/follower.h"

#include <absl/time/clock.h>
#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/contains.h"
#include "cli/cluster_view.h"
#include "cli/descriptors.h"
#include "cli/follow/feed_options.h"
#include "cli/follow/stored_values.h"
#include "cli/load/named_files.h"
#include "cli/printing.h"
#include "ingest/write/partition_key.h"
#include "sandbox/time_zones.h"

namespace th::follow {
namespace {

constexpr Duration kShortestRetryPause = 100ms;
constexpr Duration kLongestRetryPause = 2s;
// Each try that fails has lost to another command.
constexpr int kMostTries = 16;

std::atomic<bool> stopping = false;

bool has_rows(const FeedState& state) { return state.changes > 0 || !state.sent.empty(); }

load::Query options_of(const SourceRecord& record, const Schema& schema) {
  const bool has_stored = record.feed && has_rows(*record.feed);
  return has_stored ? options_in_force(schema, record.options, record.ticket.generation) : record.options;
}

// A partition that a rescue has taken back lacks changes that the record counts as stored.
Result<> check_rescues(const load::Query& recorded, const load::RemoteTable& table) {
  if (recorded.empty()) return {};
  if ((recorded.contains(kRescues) ? recorded.at(kRescues) : "0") == std::to_string(table.rescues())) return {};
  return fail(Code::conflict, "source_gap",
              "nodes have been declared lost, so the table may lack changes that it had stored. From PostgreSQL, give "
              "--copy-again once. From Kafka, run this command once with --end to read the topic from its start, or "
              "give --skip-lost once to go on without them");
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

void pause_for(Duration time) {
  for (const auto end = Clock::now() + time; !stopping && Clock::now() < end;)
    std::this_thread::sleep_until(std::min(end, Clock::now() + kShortestRetryPause));
}

Result<Follower> Follower::open(const Options& options, std::string name) {
  Client client = TH_TRY(Client::open(options.client));
  load::RemoteTable table = TH_TRY(load::RemoteTable::open(client, options.table));
  client.outlast_restarts();
  Follower follower(options, std::move(client), std::move(table), std::move(name));
  if (!options.rejects.empty()) {
    follower.rejects_ = Descriptor(::open(options.rejects.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
    if (!follower.rejects_) return system_failure("open", options.rejects, errno);
  }
  std::ignore = TH_TRY(follower.read_record());
  return follower;
}

Result<std::optional<SourceRecord>> Follower::read_record() {
  const SourceRecords found = TH_TRY(table_.find_sources(client_, {&name_, 1}));
  ticket_ = {};
  state_ = {};
  if (found.empty()) return std::nullopt;
  const SourceRecord& record = found.front();
  if (!record.feed)
    return fail(Code::conflict, "bad_source", "{} is the name of a loaded file; give another --source", name_);
  ticket_ = record.ticket;
  state_ = *record.feed;
  return record;
}

Result<> Follower::take_over() {
  for (int tries = 1;; ++tries) {
    TakeFeed take = table_.next_take(name_, ticket_);
    if (ticket_.id == 0) take.ticket = load::new_ticket();
    const auto taken = table_.use(client_, take);
    if (taken && taken->size() != 1) return not_from_a_node();
    if (taken) {
      const SourceTicket last = std::exchange(ticket_, take.ticket);
      state_ = taken->front().feed.value_or(FeedState());
      saves_ = state_.saves;
      current_us_ = state_.current_us;
      return is_heeded_by(taken->front().options, last.generation) ? note_heeded(taken->front()) : Result<>();
    }
    if (taken.error().reason != kSourceChanged || tries == kMostTries) return std::unexpected(taken.error());
    std::ignore = TH_TRY(read_record());
  }
}

Result<> Follower::note_heeded(const SourceRecord& taken) {
  SourceRecord wanted = taken;
  wanted.options[kHeededBy] = std::to_string(taken.ticket.generation);
  const Result<> changed = table_.change_sources(client_, std::vector<SourceChange>{{taken, wanted}});
  return !changed && changed.error().reason == kSourceChanged ? feed_fenced() : changed;
}

Result<SourceRecords> Follower::find_ended_mark() {
  return table_.find_sources(client_, std::array{ended_mark(name_)});
}

Result<ReadOptions> Follower::choose_reading(bool anew) {
  const std::optional<SourceRecord> record = TH_TRY(read_record());
  // An option that is left out keeps its value, also where another value would be taken.
  load::Query given = options_->reading.file.read;
  if (record) given.merge(kept_options(record->options));
  load::Query earlier = record ? record->options : load::Query();
  for (const SourceRecord& mark : TH_TRY(find_ended_mark())) {
    given.merge(kept_options(mark.options));
    if (earlier.empty()) earlier = mark.options;
  }
  std::optional<load::Query> before;
  if (record && !anew && has_rows(state_)) before = options_of(*record, table_.schema());
  if (before && !options_->skip_lost) TH_TRY(check_rescues(*before, table_));
  // The rows of an old feed outlast its end, so their keys are still read in its way.
  const bool inherits = !before && !anew && is_of_old_feed(earlier);
  if (inherits && numbering_columns(table_.schema())) {
    return fail(Code::conflict, "bad_source",
                "an earlier release has stored rows of {}, and without a key they would be stored twice. If they are "
                "gone, or the source has only other rows now, run: tallyhost source forget {} {}",
                printable(name_), table_.name(), load::shell_word(ended_mark(name_)));
  }
  if (inherits) before.emplace();
  const bool lacks_zone = !anew && (!before || before->empty());
  // After --end, or a release that kept no options, only the rows show that the zone is new.
  load::Query others = given;
  const std::optional<absl::TimeZone> zone = TH_TRY(parse_read_options(others, find_system_zone)).timezone;
  if (zone && lacks_zone && TH_TRY(holds_date_keys_in_utc(*this, *zone))) {
    others.erase("timezone");
    before = TH_TRY(options_to_record(table_.schema(), others, before));
  }
  reading_ = TH_TRY(options_to_record(table_.schema(), given, before));
  if (inherits) inherit_old_version(reading_, earlier);
  if (!zone && lacks_zone && TH_TRY(may_hold_date_keys_elsewhere(*this))) reading_[kUnknownZone] = "true";
  reading_.erase(kHeededBy);
  if (level() == kFirstLevel && !is_of_old_feed(reading_)) reading_[kHeededBy] = std::to_string(ticket_.generation + 1);
  reading_.erase(kRescues);
  if (table_.rescues() != 0) reading_[kRescues] = std::to_string(table_.rescues());
  ReadOptions chosen = TH_TRY(options_to_read_with(given, reading_));
  TH_TRY(check_added_zone(table_.schema(), chosen));
  return chosen;
}

Result<> Follower::record_reading(const load::Query& more) {
  for (const auto& [entry, value] : more) reading_[entry] = value;
  const SourceRecords found = TH_TRY(table_.find_sources(client_, {&name_, 1}));
  if (found.empty() || found.front().ticket != ticket_) return feed_fenced();
  SourceRecord wanted = found.front();
  if (std::exchange(wanted.options, reading_) == reading_) return {};
  std::vector<SourceChange> changes{{found.front(), wanted}};
  for (const SourceRecord& mark : TH_TRY(find_ended_mark())) changes.push_back({.expected = mark});
  return table_.change_sources(client_, changes);
}

Result<> Follower::forget(bool leaves_mark, load::Query more) {
  const SourceTicket own = ticket_;
  if (std::optional<SourceRecord> record = TH_TRY(read_record())) {
    if (record->ticket != own)
      return fail(Code::conflict, kSourceChanged, "another command has taken over {} meanwhile", printable(name_));
    const load::Query recorded = options_of(*record, table_.schema());
    TH_TRY(table_.fence_feed(client_, *record));
    ticket_ = record->ticket;
    if (leaves_mark && table_.may_be_copying(state_))
      TH_TRY(table_.end_copy(client_, name_, ticket_, table_.next_era(state_)));
    std::vector<SourceChange> changes{{.expected = record}};
    SourceRecord mark{ended_mark(name_)};
    mark.options = options_of_mark(table_.schema(), recorded, has_rows(state_));
    mark.options.merge(more);
    const bool lacks_mark = TH_TRY(find_ended_mark()).empty();
    if (lacks_mark && (leaves_mark || !mark.options.empty())) changes.push_back({.wanted = mark});
    TH_TRY(table_.change_sources(client_, changes));
  }
  fmt::print("Table {} no longer follows {}. Its rows stay.\n", table_.name(), printable(name_));
  return {};
}

Result<> Follower::check_sole_source(std::span<const std::string> given_up, WatchStep watch) {
  for (const SourceRecord& other : TH_TRY(table_.use(client_, ListSources()))) {
    if (other.name == name_ || other.name == ended_mark(name_) || other.name == kAdoptionMark) continue;
    if (contains(given_up, other.name) || is_forgotten_mark(other)) continue;
    return fail(
        Code::bad_request, "other_sources",
        "to empty the table would also erase the rows of {}. If it may, run `tallyhost source forget` for that source",
        printable(other.name));
  }
  FeedRequest question = bare_request();
  question.asks_for_writers.set(level(), !options_->erase_other_rows);
  question.watch_step.set(level(), watch);
  if (!*question.asks_for_writers) return {};
  std::ignore = TH_TRY(table_.apply(client_, question));
  return {};
}

FeedRequest Follower::bare_request() const {
  return {{hash_of_source_name(name_), ticket_, {.era = state_.era}},
          static_cast<std::uint32_t>(table_.schema().columns.size())};
}

Result<> Follower::learn_level() {
  if (level() == kFirstLevel) learned_level_ = TH_TRY(load::RemoteTable::open(client_, table_.name())).level();
  return {};
}

Result<> Follower::prepare_clear() {
  TH_TRY(learn_level());
  FeedRequest watch = bare_request();
  watch.watch_step.set(level(), WatchStep::begin);
  if (!watch.watch_step.is_left_out()) std::ignore = TH_TRY(table_.apply(client_, watch));
  return check_sole_source({}, WatchStep::check);
}

Result<bool> Follower::finish_clear(ChangeBatch clear) {
  TH_TRY(learn_level());
  if (level() == kFirstLevel) return false;  // No partition would spare the rows of others.
  // The watch may be from a try whose listing refused or never came. The partitions know of clients' rows themselves.
  if (const Result<> sole = check_sole_source(); !sole && sole.error().reason != kOtherWriters) {
    if (sole.error().code == Code::bad_request) return false;
    return std::unexpected(sole.error());
  }
  const Result<ChangesOutcome> outcome = send(std::move(clear), state_);
  if (!outcome && outcome.error().reason != kOtherWriters) return std::unexpected(outcome.error());
  return outcome.has_value();
}

Result<std::uint32_t> Follower::partitions() {
  if (partitions_ == 0)
    partitions_ = static_cast<std::uint32_t>(TH_TRY(view_cluster(client_, load::kPatience)).partitions);
  return partitions_;
}

Result<ChangesOutcome> Follower::send(ChangeBatch batch, FeedState next) {
  state_.saves = saves_ + 1;
  state_.sent = next.sent;
  const bool begins_copy = state_.copying && !batch.by_version && !batch.changes.empty() &&
                           batch.changes.front().kind == RowChange::Kind::clear &&
                           batch.changes.front().position.major == 0;
  const bool empties = batch.clears() > 0;
  FeedRequest request{{hash_of_source_name(name_), ticket_, state_},
                      static_cast<std::uint32_t>(table_.schema().columns.size()),
                      std::move(batch)};
  if (begins_copy) request.copy_step.set(table_.level(), CopyStep::begin);
  request.spares_other_rows.set(level(), empties && !options_->erase_other_rows);
  if (empties) request.watch_step.set(level(), WatchStep::check);
  while (true) {
    Result<ChangesOutcome> outcome = table_.apply(client_, request);
    if (outcome) {
      ++saves_;
      current_us_ = next.current_us;
      state_ = std::move(next);
      return outcome;
    }
    if (!outcome.error().retryable() || stopping) return outcome;
    fmt::print(stderr, "Still waiting for the cluster: {}\n", outcome.error().detail);
  }
}

Result<> Follower::save(FeedState state) {
  state_ = std::move(state);
  std::ignore = TH_TRY(send({}, state_));
  return {};
}

Result<> Follower::keep_trying(const std::function<Result<>()>& session) {
  std::string told;
  for (Duration pause = kShortestRetryPause; !stopping; pause = std::min(2 * pause, kLongestRetryPause)) {
    const auto began = Clock::now();
    // A follower that has been fenced must learn that before it takes anything from its successor.
    Result<> outcome = save(state_);
    if (outcome) outcome = session();
    if (outcome) break;
    if (outcome.error().reason == kTableAltered) {
      state_.current_us = current_us_;  // Nothing says that a new column is current too.
      TH_TRY(table_.read_again(client_));
      TH_TRY(check_rescues(reading_, table_));
      continue;
    }
    if (!outcome.error().retryable()) return outcome;
    if (Clock::now() - began > kLongestRetryPause) pause = kShortestRetryPause;
    if (std::exchange(told, outcome.error().detail) != outcome.error().detail || pause == kShortestRetryPause)
      fmt::print(stderr, "Trying again: {}\n", printable(told));
    pause_for(pause);
  }
  return {};
}

Result<> Follower::keep_reading(ReadOptions& reading, const std::function<Result<>()>& session) {
  Result<> outcome = keep_trying(session);
  if (outcome || outcome.error().reason != kNeedsFinish) return outcome;
  TH_TRY(learn_level());
  if (level() == kFirstLevel) return outcome;
  reading.may_go_back = false;
  return keep_trying(session);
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
  TH_TRY(write_fully(rejects_, lines, options_->rejects));
  // A pipe or a terminal has nothing to sync.
  if (fdatasync(rejects_.get()) != 0 && errno != EINVAL) return system_failure("sync", options_->rejects, errno);
  return {};
}

}  // namespace th::follow
