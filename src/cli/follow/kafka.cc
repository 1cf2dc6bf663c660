// Follows a topic: settles what its table is, finds where to start, and runs one TopicSession after another.

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "base/codec.h"
#include "cli/cluster_view.h"
#include "cli/follow/kafka_session.h"
#include "cli/load/named_files.h"
#include "os/disk/local_files.h"

namespace th::follow {
namespace {

using Edge = KafkaConsumer::Edge;
using Sees = KafkaConsumer::Sees;

Result<KafkaSettings> read_settings(const std::string& path) {
  KafkaSettings settings;
  const std::string text = path.empty() ? "" : TH_TRY(read_local_file(path));
  for (int number = 0; absl::string_view line : absl::StrSplit(text, '\n')) {
    ++number;
    line = absl::StripAsciiWhitespace(line);
    if (line.empty() || line.front() == '#') continue;
    const std::size_t sign = line.find('=');
    if (sign == absl::string_view::npos)
      return fail(Code::bad_request, "kafka", "line {} of {} is not NAME=VALUE", number, path);
    settings[std::string(absl::StripAsciiWhitespace(line.substr(0, sign)))] =
        std::string(absl::StripAsciiWhitespace(line.substr(sign + 1)));
  }
  return settings;
}

// Takes the topic's own settings out of these.
Result<Topic> open_topic(Follower& follower, KafkaSettings& settings, const std::string& name) {
  CompactionWatch compaction = TH_TRY(CompactionWatch::open(settings, name));
  KafkaSettings for_peeks{{"fetch.wait.max.ms", "1"}, {"max.partition.fetch.bytes", "65536"}};
  for_peeks.insert(settings.begin(), settings.end());
  Topic topic{std::move(compaction), TH_TRY(KafkaConsumer::open(settings, name, Sees::all)),
              TH_TRY(KafkaConsumer::open(for_peeks, name, Sees::all)), TH_TRY(Client::open(follower.options().client))};
  topic.table_partitions =
      static_cast<std::uint32_t>(TH_TRY(view_cluster(follower.client(), load::kPatience)).partitions);
  topic.reader.outlast_restarts();
  topic.compaction.look();
  // A wrong address or password is an error only now, and later an outage.
  std::ignore = TH_TRY(topic.watcher->offsets(Edge::end));
  if (follower.options().skip_lost) topic.skipping_since_us = wall_time_us();
  return topic;
}

Result<> check_role(Follower& follower) {
  if (order_of(follower.table().schema()) == Order::offsets)
    return follower.options().keep_rows ? Result<>() : follower.check_may_copy();
  if (!follower.owes_copy()) return {};
  return fail(Code::bad_request, "usage",
              "--copy-again is for a mirror, and a table with a version_by or without a key is none. To read the "
              "topic from its start, run this command once with --end");
}

// Gives every partition a position that the topic still has, or fails.
Result<> find_start(Follower& follower, Topic& topic) {
  const Order order = order_of(follower.table().schema());
  const Level level = follower.table().level();
  const TopicLook look{TH_TRY(topic.watcher->cluster_id()), TH_TRY(topic.watcher->offsets(Edge::first)),
                       TH_TRY(topic.watcher->offsets(Edge::end))};
  FeedState state = follower.state();
  TopicNote note = TH_TRY(TopicNote::of(state));
  const TopicStart start = TH_TRY(plan_start(order, note.cluster, state.positions, look));
  for (const std::string& loss : start.losses) TH_TRY(topic.forgive({Code::conflict, kChangesLost, loss}, state));
  topic.compaction.take_in(*note.compaction);
  History history(*topic.prover, topic.compaction, *note.history, state.positions);
  if (const Result<> proof = history.prove(History::Lanes::all); !proof) {
    TH_TRY(proof.error().reason == kChangesLost ? topic.forgive(proof.error(), state) : proof);
    history.forget();
  }
  if (state.changes > 0) TH_TRY(history.find_missing_witnesses(start.positions, look.firsts));
  const bool is_own = state.positions.empty() ? !TH_TRY(follower.table().has_rows(follower.client()))  //
                                              : *note.has_only_this_topic;
  note.has_only_this_topic.set(level, is_own && order == Order::offsets && follower.has_mirror());
  note.cluster = look.cluster;
  note.history.set(level, history.state(start.positions));
  state.positions = start.positions;
  state.sent.clear();
  state.note = encode(note);
  return follower.save(std::move(state));
}

class TopicFollower {
 public:
  TopicFollower(Follower& follower, Topic& topic, const ReadOptions& reading,
                std::function<Result<std::unique_ptr<KafkaConsumer>>()> open_consumer)
      : follower_(follower), topic_(topic), reading_(reading), open_consumer_(std::move(open_consumer)) {}

  // Until the command is stopped. The table may have been altered since the last try.
  Result<> try_once() {
    TH_TRY(check_role(follower_));
    if (follower_.owes_copy()) TH_TRY(copy());
    if (is_stopping()) return {};
    // No other writer may add a row while the note says that the table has only this topic's.
    const bool is_mirror = order_of(follower_.table().schema()) == Order::offsets;
    if (is_mirror && follower_.state().positions.empty()) TH_TRY(follower_.set_mirror(true));
    TH_TRY(find_start(follower_, topic_));
    TH_TRY(follower_.set_mirror(is_mirror));
    fmt::print(stderr, "Following {}.\n", follower_.name());
    while (std::optional<FeedState> emptied = TH_TRY(read(follower_, TopicSession::Until::stopped)))
      TH_TRY(follower_.swap(TH_TRY(begin_empty(*std::move(emptied)))));
    return {};
  }

 private:
  Result<std::optional<FeedState>> read(Follower& follower, TopicSession::Until until) {
    while (true) {
      const auto consumer = TH_TRY(open_consumer_());
      auto end =
          TopicSession(follower, TH_TRY(TopicNote::of(follower.state())), *consumer, topic_, reading_).run(until);
      if (!end && end.error().code == Code::expired) end.error().code = Code::unavailable;  // find_start() says more.
      if (end || end.error().reason != kRecallsMore) return end;
      fmt::print(stderr, "The message at {}.\n", end.error().detail);
    }
  }

  Result<Follower> begin_empty(FeedState state) {
    Follower stage = TH_TRY(follower_.begin_copy());
    TH_TRY(stage.save(std::move(state)));
    return stage;
  }

  Result<> copy() {
    fmt::print(stderr, "Copying {}.\n", follower_.name());
    Follower stage = TH_TRY(follower_.begin_copy());
    TH_TRY(find_start(stage, topic_));
    while (std::optional<FeedState> emptied = TH_TRY(read(stage, TopicSession::Until::caught_up)))
      stage = TH_TRY(begin_empty(*std::move(emptied)));
    return stage.state().copying ? Result<>() : follower_.swap(std::move(stage));
  }

  Follower& follower_;
  Topic& topic_;
  const ReadOptions& reading_;
  const std::function<Result<std::unique_ptr<KafkaConsumer>>()> open_consumer_;
};

Result<> end_topic(Follower& follower) {
  const Schema& schema = follower.table().schema();
  const auto is_compared_time = [&schema](const Column& column) {
    return column.type == ColumnType::timestamp && is_key_or_version(schema, column);
  };
  if (!follower.is_old_feed() ||
      (order_of(schema) != Order::none && std::ranges::none_of(schema.columns, is_compared_time)))
    return follower.end();
  return fail(Code::conflict, "bad_source",
              "release 0.7.0 has stored rows of this source. Read anew, they may get other keys and be stored twice. "
              "To end it all the same, run: tallyhost source forget {} {}",
              follower.table().name(), load::shell_word(follower.name()));
}

}  // namespace

Result<> follow_kafka(const Options& options) {
  const std::vector<std::string> parts = absl::StrSplit(options.place, '/');  // kafka:, nothing, brokers, topic
  if (parts.size() > 4 || parts.at(2).empty() || options.place.find_first_of("@?") != std::string::npos)
    return fail(Code::bad_request, "usage", "give kafka://BROKER:PORT,.../TOPIC, and any settings in --kafka-config");
  const std::string name = parts.size() == 4 && !parts[3].empty() ? parts[3] : options.table;
  Follower follower = TH_TRY(Follower::open(options, options.source_or("kafka:" + name)));
  if (options.end) return end_topic(follower);
  const ReadOptions reading = TH_TRY(follower.choose_reading());
  TH_TRY(check_role(follower));
  KafkaSettings settings = TH_TRY(read_settings(options.kafka_config));
  settings["metadata.broker.list"] = parts[2];
  Topic topic = TH_TRY(open_topic(follower, settings, name));
  TH_TRY(follower.take_over());
  follower.begin_with_a_copy();
  TopicFollower reader(follower, topic, reading, [&] { return KafkaConsumer::open(settings, name, Sees::committed); });
  return follower.keep_trying([&reader] { return reader.try_once(); });
}

}  // namespace th::follow
