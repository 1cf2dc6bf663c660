#include "cli/follow/kafka_session.h"

#include "base/codec.h"
#include "base/hash.h"
#include "cli/follow/stored_rows.h"
#include "cli/printing.h"
#include "ingest/write/partition_key.h"

namespace th::follow {
namespace {

constexpr Duration kIdleWait = 10ms;
constexpr Duration kWholeProofInterval = 5s;
constexpr std::size_t kMostSightings = 1000;
constexpr std::size_t kMostTouchedKeys = 1'000'000;  // About 20 MB.
constexpr std::size_t kMostToldLosses = 100;

std::uint32_t mark_of(std::string_view key) { return static_cast<std::uint32_t>(checksum(key)) | 1U; }

std::unexpected<Error> at(std::string_view place, const Error& error) {
  return fail(error.code, error.reason, "{}: {}", place, error.detail);
}

}  // namespace

Result<TopicNote> TopicNote::of(const FeedState& state) {
  if (state.note.empty()) return TopicNote();
  const Result<TopicNote> stored = decode<TopicNote>(state.note);
  if (!stored) return fail(Code::conflict, "bad_source", "the table has another source of this name; give --source");
  return TopicNote{.cluster = stored->cluster,
                   .envelopes = stored->envelopes,
                   .deleted = stored->deleted,
                   .history = stored->history,
                   .compaction = stored->compaction,
                   .has_only_this_topic = stored->has_only_this_topic,
                   .left_out = stored->left_out,
                   .gap_us = stored->gap_us};
}

Result<> Topic::forgive(const Error& loss, const FeedState& state, std::string_view place) {
  const std::string text = printable(place.empty() ? loss.detail : at(place, loss).error().detail);
  if (!forgives(state)) return fail(loss.code, loss.reason, "{}. To go on all the same, give --skip-lost once", text);
  if (forgiven.size() < kMostToldLosses && forgiven.insert(loss.detail).second)
    fmt::print(stderr, "Going on though {}.\n", text);
  return {};
}

TopicSession::TopicSession(Follower& follower, TopicNote note, KafkaConsumer& consumer, Topic& topic,
                           const ReadOptions& options)
    : follower_(follower),
      consumer_(consumer),
      topic_(topic),
      options_(options),
      sink_(follower, /*by_version=*/true, spell_offset),
      note_(std::move(note)),
      history_(*topic.prover, topic.compaction, *note_.history, follower.state().positions),
      events_(sink_.schema(), options, follower.options().full_identity, note_.envelopes),
      next_whole_proof_(Clock::now() + kWholeProofInterval) {
  sink_.before_sending([this] { return prove_and_note(); });
  sink_.after_sending([this](const ChangesOutcome& outcome) {
    return face({*outcome.counts.ties, *outcome.tied, gap_us_ != 0 && outcome.counts.stale > 0});
  });
}

Result<std::optional<FeedState>> TopicSession::run(Until until) {
  TH_TRY(face(*std::exchange(note_.left_out, {})));
  TH_TRY(sink_.finish(read(until)));
  if (!is_truncated_) return std::nullopt;
  FeedState emptied = follower_.state();
  emptied.positions.front().minor = 1;
  return emptied;
}

Result<> TopicSession::read(Until until) {
  std::vector<std::uint64_t> starts(resumed_.size());
  std::ranges::transform(resumed_, starts.begin(), &FeedPosition::major);
  if ((watches_lanes() || (order_ == Order::offsets && note_.envelopes)) && sink_.state().changes > 0) {
    const std::vector<std::uint64_t> firsts = TH_TRY(topic_.watcher->offsets(KafkaConsumer::Edge::first));
    TH_TRY(check_partitions(firsts.size()));
    starts = starts_of_recall(resumed_, firsts, watches_lanes() ? UINT64_MAX : topic_.recalled_events);
    for (std::uint32_t lane = 0; lane < starts.size(); ++lane) {
      if (starts[lane] < resumed_[lane].major) recalling_.insert(lane);
      if (starts[lane] > firsts[lane]) replays_.begin_late();
    }
  }
  for (const std::uint64_t start : starts) TH_TRY(consumer_.start_next(start));
  for (bool idle = false; !is_stopping() && (until == Until::stopped || sink_.state().copying);) {
    const auto message = TH_TRY(consumer_.receive(idle ? kIdleWait : 0us));
    idle = !message;
    if (message) TH_TRY(pass(*message));
    if (is_truncated_) break;
    TH_TRY(watch());
    TH_TRY(sink_.send_if_due(idle));
  }
  return {};
}

Result<> TopicSession::pass(const Message& message) {
  const std::uint32_t lane = message.partition;
  const FeedState& state = sink_.state();
  if (message.offset + (message.is_end ? 0 : 1) >= resumed_.at(lane).major) recalling_.erase(lane);
  if (!message.is_end) replays_.pass(lane, message.offset);
  if (message.offset < resumed_.at(lane).major) return message.is_end ? Result<>() : recall(message);
  if (const Gap gap{lane, state.positions.at(lane).major, message.offset}; gap.first < gap.end) {
    const std::optional<Compaction> compaction = TH_TRY(topic_.compaction.ask());
    const Duration lag(wall_time_us() - state.current_us);
    const Result<> whole = check_gap(gap, compaction, lag, state.copying);
    // A message gives way only to a later one. So a gap at the end, such as the marker of a commit, hides none.
    const bool may_hide_one = !message.is_end && compaction && lag >= Duration(compaction->spares_all_us);
    if (order_ == Order::versions && !state.copying && may_hide_one) gap_us_ = wall_time_us();
    if (!whole) TH_TRY(topic_.forgive(whole.error(), state));
    if (compaction) note_.deleted.erase(lane);  // A tombstone that comes now may be that of a later delete.
    sink_.reach(lane, {gap.end, 0});
  }
  if (message.is_end) return {};
  history_.note(message);
  TH_TRY(sink_.has_passed(lane, {message.offset, 1}) ? recall(message) : take(message));
  unopened_.at(lane) = false;
  if (!is_truncated_) sink_.reach(lane, {message.offset + 1, 0});
  return {};
}

Circumstances TopicSession::circumstances_of(const Message& message) const {
  const std::uint32_t lane = message.partition;
  const auto deleted = note_.deleted.find(lane);
  return {.order = order_,
          .lanes = resumed_.size(),
          .is_compacted = topic_.compaction.known().has_value(),
          .has_only_this_topic = *note_.has_only_this_topic,
          .follows_its_delete = deleted != note_.deleted.end() && deleted->second == mark_of(message.key),
          .opens_its_partition = unopened_.at(lane)};
}

Result<> TopicSession::take(const Message& message) {
  using enum Meaning::Step;
  const std::uint32_t lane = message.partition;
  const FeedPosition position{message.offset, 1};
  const Result<Meaning> meaning =
      meaning_of(events_, sink_.schema(), circumstances_of(message), message.key, message.value);
  if (!meaning) return at(spell_offset(lane, position), meaning.error());
  auto [step, changes, fault] = *meaning;
  const std::optional<LoggedEvent> event = logged_event(message, step);
  if (event) TH_TRY(check_recall(message, *event));
  is_truncated_ = step == empty_the_table;
  if (step == pass_if_absent) {
    if (!TH_TRY(is_absent(changes.front().row))) step = stop;
    changes = {};
  }
  if (step == stop) TH_TRY(topic_.forgive(fault, sink_.state(), spell_offset(lane, position)));
  if (step == reject_and_store)
    TH_TRY(sink_.reject(lane, position, std::move(fault), std::string(message.value.value_or(message.key))));
  TH_TRY(check_lanes(message, changes));
  const auto is_repeat = [&](const JsonEvents::Change& change) {
    return event && replays_.is_repeat(hash_of_key(change.row), *event);
  };
  if (!std::ranges::all_of(changes, is_repeat)) {
    remember(event, changes);
    TH_TRY(add(message, changes));
  }
  note_.envelopes = events_.has_seen_envelopes();
  note_.deleted.erase(lane);
  if (step == store && message.value && !changes.empty() && changes.back().kind == RowChange::Kind::erase)
    note_.deleted[lane] = mark_of(message.key);
  return {};
}

std::uint64_t TopicSession::hash_of_key(std::span<const Value> row) const {
  std::size_t hash = 0;
  for (const ColumnId id : sink_.schema().primary_key) hash = absl::HashOf(hash, row[position_of(sink_.schema(), id)]);
  return hash;
}

// Later on, a row may well go on in another partition, as its earlier changes have all been read.
bool TopicSession::watches_lanes() { return order_ == Order::offsets && resumed_.size() > 1 && sink_.state().copying; }

// An earlier follower may have known less, so each message counts as applied.
Result<> TopicSession::recall(const Message& message) {
  const Result<Meaning> meaning =
      meaning_of(events_, sink_.schema(), circumstances_of(message), message.key, message.value);
  if (!meaning || meaning->step == Meaning::Step::empty_the_table) replays_.forget_rows();
  if (!meaning) return {};
  remember(logged_event(message, meaning->step), meaning->changes);
  return check_lanes(message, meaning->changes);
}

Result<> TopicSession::check_lanes(const Message& message, std::span<const JsonEvents::Change> changes) {
  for (const JsonEvents::Change& change : watches_lanes() ? changes : decltype(changes)()) {
    if (!lanes_.note(hash_of_key(change.row), message.partition)) continue;
    TH_TRY(topic_.forgive({Code::conflict, kChangesLost,
                           "its row also has changes in another partition, as after the topic has gained some, and "
                           "those have no order. Give the table a version_by, or make the topic again from a snapshot"},
                          sink_.state(), spell_offset(message.partition, {message.offset})));
  }
  return {};
}

std::optional<LoggedEvent> TopicSession::logged_event(const Message& message, Meaning::Step step) {
  if (order_ != Order::offsets || step != Meaning::Step::store || !message.value) return std::nullopt;
  std::optional<LoggedEvent> event = events_.logged_event();
  if (event) event->lane = message.partition;
  return event;
}

Result<> TopicSession::check_recall(const Message& message, LoggedEvent event) {
  if (topic_.recalled_events >= Replays::kMostEvents || !replays_.may_have_forgotten(event)) return {};
  topic_.recalled_events = std::min(4 * topic_.recalled_events, Replays::kMostEvents);
  return fail(Code::unavailable, kRecallsMore, "{} may repeat an old event, so the last {} are read again",
              spell_offset(message.partition, {message.offset}), topic_.recalled_events);
}

void TopicSession::remember(std::optional<LoggedEvent> event, std::span<const JsonEvents::Change> changes) {
  for (const JsonEvents::Change& change : order_ == Order::offsets ? changes : decltype(changes)())
    replays_.note(hash_of_key(change.row), event, change.kind == RowChange::Kind::erase);
}

Result<> TopicSession::face(const TopicNote::LeftOut& left_out) {
  std::vector<BadRecord> ties;
  for (const RowChange& change : left_out.tied) {
    ties.push_back({spell_offset(change.lane, change.position),
                    {Code::bad_request, "tie",
                     "it has the version that is stored for its key, but other values. Each change needs a greater "
                     "version"}});
  }
  if (!ties.empty() && left_out.ties > ties.size())
    ties.back().cause.detail += fmt::format(". So it is with {} more of its batch", left_out.ties - ties.size());
  Result<> faced;
  if (left_out.is_stale_after_gap) {
    faced = topic_.forgive({Code::conflict, kChangesLost,
                            "a change is no newer than its stored row, and follows missing offsets, where compaction "
                            "may have dropped that row's delete. Keep the topic's min.compaction.lag.ms above any lag, "
                            "and follow it into an empty table"},
                           sink_.state());
  }
  if (faced) faced = follower_.reject(ties);
  sink_.state().rejected += left_out.ties;
  if (faced) return {};
  FeedState state = follower_.state();
  TopicNote note = TH_TRY(TopicNote::of(state));
  note.left_out.set(follower_.table().level(), left_out);
  state.note = encode(note);
  TH_TRY(follower_.save(std::move(state)));
  return faced;
}

Result<> TopicSession::add(const Message& message, std::span<JsonEvents::Change> changes) {
  if (order_ == Order::versions) {
    for (const JsonEvents::Change& change : changes) TH_TRY(touch(change.row, /*by_tombstone=*/false));
  }
  for (FeedPosition position{message.offset, 1}; auto& [kind, row] : changes) {
    if (numbering_ && row[numbering_->row] == Value())
      row[numbering_->row] = static_cast<std::int64_t>(message.offset + 1);
    if (numbering_ && row[numbering_->digest] == Value()) {
      const std::uint64_t content = options_.old_feed ? 0 : KafkaConsumer::trace_of(message).hash;
      row[numbering_->digest] =
          digest_of(static_cast<std::uint64_t>(digest_of(id_ + content, message.partition)), message.offset + 1);
    }
    TH_TRY(sink_.add({kind, message.partition, position}, row));
    ++position.minor;
  }
  return {};
}

// A tombstone must find the table as the changes before it leave it, also when it is read again after a crash. So the
// position is saved between a tombstone and a change of its key, whichever is the first.
Result<> TopicSession::touch(std::span<const Value> key, bool by_tombstone) {
  const std::uint64_t hash = hash_of_key(key);
  const auto [entry, is_new] = touched_.try_emplace(hash, by_tombstone);
  if (entry->second == by_tombstone && touched_.size() < kMostTouchedKeys) return {};
  touched_ = {{hash, by_tombstone}};
  return sink_.save();
}

Result<bool> TopicSession::is_absent(std::span<const Value> key) {
  TH_TRY(touch(key, /*by_tombstone=*/true));
  Result<bool> found = is_stored(topic_.reader, follower_.table(), topic_.table_partitions, key);
  if (!found && found.error().code == Code::forbidden)
    found.error().detail += ". A message without a value has no version, so it passes only if the table lacks its row";
  return !TH_TRY(std::move(found));
}

Result<> TopicSession::check_partitions(std::size_t count) {
  if (count == sink_.state().positions.size()) return {};
  return fail(Code::unavailable, "kafka", "the topic now has {} partitions", count);  // The next start says more.
}

// Nothing is stored without a proof. The witnesses of a batch are saved ahead of it, as the partitions may have it
// while the record still has the positions from before.
Result<> TopicSession::prove_and_note() {
  const FeedState& before = follower_.state();
  if (order_ == Order::offsets && sink_.state().changes > before.changes)
    TH_TRY(check_partitions(TH_TRY(topic_.prover->partitions())));
  const bool asks_all = trouble_.empty() && Clock::now() >= next_whole_proof_;
  if (asks_all) next_whole_proof_ = Clock::now() + kWholeProofInterval;
  TH_TRY(history_.prove(asks_all ? History::Lanes::all : History::Lanes::with_news));
  const Level level = follower_.table().level();
  TopicNote ahead = TH_TRY(TopicNote::of(before));
  ahead.history.set(level, history_.state(before.positions));
  follower_.set_note(encode(ahead));
  topic_.compaction.look();
  note_.compaction.set(level, topic_.forgives(sink_.state()) ? std::nullopt : topic_.compaction.known());
  if (before.current_us > gap_us_) gap_us_ = 0;
  note_.gap_us.set(level, gap_us_);
  note_.history.set(level, history_.state(sink_.state().positions));
  sink_.state().note = encode(note_);
  return {};
}

Result<> TopicSession::watch() {
  if (Clock::now() < next_look_) return {};
  next_look_ = Clock::now() + kReportInterval / 4;
  if (sighting_.valid() && sighting_.wait_for(0s) == std::future_status::ready) {
    // The library goes on by itself with the brokers that answer.
    const Result<Sighting> seen = sighting_.get();
    const std::string trouble = seen ? "" : seen.error().detail;
    if (std::exchange(trouble_, trouble) != trouble && !seen) fmt::print(stderr, "Trying again: {}\n", trouble);
    if (seen) TH_TRY(check_partitions(seen->ends.size()));
    if (sightings_.size() == kMostSightings) sightings_.pop_back();
    // An end before what had been read by then is that of another log, and proves nothing of this one.
    const auto includes = [](std::uint64_t end, FeedPosition read) { return end >= read.major; };
    if (seen && std::ranges::equal(seen->ends, read_before_sighting_, includes)) sightings_.push_back(*seen);
  }
  if (!sighting_.valid()) {
    read_before_sighting_ = sink_.state().positions;
    sighting_ = std::async(std::launch::async, [&watcher = *topic_.watcher]() -> Result<Sighting> {
      const std::int64_t time_us = wall_time_us();
      return Sighting{time_us, TH_TRY(watcher.offsets(KafkaConsumer::Edge::end))};
    });
  }
  const auto is_reached = [](std::uint64_t end, FeedPosition position) { return end <= position.major; };
  for (; recalling_.empty() && !sightings_.empty() &&
         std::ranges::equal(sightings_.front().ends, sink_.state().positions, is_reached);
       sightings_.pop_front()) {
    sink_.state().current_us = sightings_.front().time_us;
    sink_.state().copying = false;
    topic_.compaction.note_current(sightings_.front().time_us);
  }
  return {};
}

}  // namespace th::follow
