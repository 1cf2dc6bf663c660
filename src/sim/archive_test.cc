// Clients work under the nemesis, and the archive is then restored to random times, each into a new cluster.
//
// A client makes one request after another on a table of its own, so a restored table must be as its model was after
// some step, and a later time never gives an earlier step. The latest state has every step. The nodes' clocks are wrong
// here, so tests/archive checks that a time gives the right step.

#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "api/backup_protocol.h"
#include "archive/image.h"
#include "fake/seeds.h"
#include "sim/nemesis.h"
#include "sim/random_limits.h"
#include "sim/test_script.h"

namespace th::sim {
namespace {

using nlohmann::json;

constexpr std::uint32_t kPartitions = 4;
constexpr std::int64_t kAccounts = 6;
constexpr Duration kFaultyTime = 40s;
constexpr Duration kAuditTime = 35s;  // A round for each group.
constexpr int kRestoresOfASpan = 3;
constexpr NodeId kOnlyNode{1};

// All of its rows are older than the retention.
struct Model {
  bool exists = false;
  std::size_t made_at = 0;  // The step. A column is named after it, so that no two tables look alike.
  bool wide = false;
  bool expiring = false;
  std::map<std::pair<std::int64_t, std::size_t>, std::int64_t> marks;  // By account and row.

  HttpRequest definition(const std::string& name) const {
    HttpRequest request = create_table(name);
    if (wide) request.body = add_column().body;
    request.body.insert(request.body.find('[') + 1,
                        fmt::format(R"({{"name": "made_{}", "type": "bool", "nullable": true}}, )", made_at));
    if (expiring) request.body.insert(1, R"("retention_s": 1, )");
    return request;
  }

  bool admits(const Model& seen) const {
    return exists == seen.exists && made_at == seen.made_at && wide == seen.wide && expiring == seen.expiring &&
           (expiring ? std::ranges::includes(marks, seen.marks) : marks == seen.marks);
  }
};

Model read_table(Testbed& bed, const std::string& name) {
  const HttpResponse definition = bed.fetch(kOnlyNode, get("/v1/tables/" + name)).value();
  if (definition.status == 404) return {};
  Model seen{true, std::stoul(definition.body.substr(definition.body.find("made_") + 5)),
             definition.body.contains("note"), json::parse(definition.body).value("retention_s", 0) != 0};
  for (std::int64_t account = 0; account < kAccounts; ++account) {
    const Reply reply = bed.fetch(kOnlyNode, get(fmt::format("/v1/tables/{}/rows?key={}", name, account)));
    const json rows = json::parse(reply.value().body).at("rows");
    for (const json& row : rows) seen.marks[{account, row.at("row")}] = row.at("mark");
  }
  return seen;
}

class Client {
 public:
  Client(Testbed& bed, std::string name) : bed_(bed), name_(std::move(name)), model_{.exists = name_ == kTable} {
    models_.push_back(model_);
    next();
  }

  void end() { ending_ = true; }
  bool has_ended() const { return ended_; }
  std::size_t steps() const { return steps_.size(); }

  // Returns the fewest steps, and at least `least`, that explain the restored cluster.
  std::optional<std::size_t> check(Testbed& restored, std::size_t least) const {
    const Model seen = read_table(restored, name_);
    for (std::size_t at = least; at < steps_.size(); ++at) {
      const std::string id = header_of(steps_[at].answer, "tallyhost-call-id");
      if (!id.empty() && restored.fetch(kOnlyNode, get("/v1/calls/" + id)).value().status == 200) least = at + 1;
    }
    while (least < models_.size() && !models_[least].admits(seen)) ++least;
    if (least == models_.size()) return std::nullopt;
    // The keys of a dropped table's writes went with it.
    bool same_table = true;
    for (std::size_t at = least; at-- > 0;) {
      const auto& [request, answer] = steps_[at];
      same_table = same_table && models_[at + 1].exists;
      if (!same_table && request.target.starts_with("/v1/tables/" + name_ + "/")) continue;
      const HttpResponse again = restored.fetch(kOnlyNode, request).value();
      EXPECT_EQ(again.status, answer.status) << request.target << again.body;
      EXPECT_EQ(header_of(again, "tallyhost-call-id"), header_of(answer, "tallyhost-call-id"));
      if (request.method == "POST") EXPECT_EQ(again.body, answer.body) << request.target;
    }
    EXPECT_TRUE(seen.admits(read_table(restored, name_))) << "a repeat has changed " << name_;
    return least;
  }

 private:
  struct Step {
    HttpRequest request;
    HttpResponse answer;
  };

  void next() {
    ended_ = ending_;
    if (ended_) return;
    if (model_.expiring) return await_expiry(0);
    take_step(draw());
  }

  HttpRequest draw() {
    if (!model_.exists) return (model_ = {true, steps_.size()}).definition(name_);
    if (random_.chance(0.02)) {
      model_ = {};
      return drop_table(name_);
    }
    if (random_.chance(0.03)) {
      (random_.chance(0.5) ? model_.wide : model_.expiring) = true;
      return model_.definition(name_);
    }
    if (name_ == kTable && random_.chance(0.3)) return ask({});
    const Ledger::Version version{static_cast<std::int64_t>(random_.below(kAccounts)), random_.below(4),
                                  static_cast<std::int64_t>(steps_.size()), 0, 0};
    const bool deletes = random_.chance(0.25);
    HttpRequest request = deletes ? delete_rows({version}) : put_rows({version}, /*replace=*/true);
    request.target.replace(request.target.find(kTable), kTable.size(), name_);
    model_.marks[{version.account, version.row}] = version.mark;
    if (deletes) model_.marks.erase({version.account, version.row});
    return request;
  }

  void await_expiry(std::int64_t account) {
    ended_ = ending_;
    if (ended_) return;
    if (account == kAccounts) {
      model_ = {true, model_.made_at, model_.wide};
      return take_step(model_.definition(name_));
    }
    persist(get(fmt::format("/v1/tables/{}/rows?key={}", name_, account)), [this, account](const HttpResponse& rows) {
      if (json::parse(rows.body).at("rows").empty()) return await_expiry(account + 1);
      bed_.world().after(300ms, [this, account] { await_expiry(account); });
    });
  }

  void take_step(HttpRequest request) {
    request.headers.emplace_back("idempotency-key", fmt::format("{}-{}", name_, steps_.size()));
    request.headers.emplace_back("tallyhost-epoch", epoch_);
    persist(request, [this, request](const HttpResponse& answer) {
      if (const std::string epoch = header_of(answer, "tallyhost-epoch"); !epoch.empty()) epoch_ = epoch;
      steps_.push_back({request, answer});
      models_.push_back(model_);
      bed_.world().after(random_.one_of<Duration>({0us, 0us, 300ms}), [this] { next(); });
    });
  }

  void persist(const HttpRequest& request, const std::function<void(const HttpResponse&)>& done) {
    bed_.send(random_.pick(bed_.nodes()), request, 5s, [this, request, done](const Reply& reply) {
      if (is_retryable(reply))
        return void(bed_.world().after(100ms, [this, request, done] { persist(request, done); }));
      ASSERT_EQ(reply->status / 100, 2) << request.target << reply->body;
      done(*reply);
    });
  }

  Testbed& bed_;
  fake::Random& random_ = bed_.random();
  const std::string name_;
  Model model_;
  std::vector<Step> steps_;
  std::vector<Model> models_;  // By the number of steps.
  std::string epoch_;
  bool ending_ = false;
  bool ended_ = false;
};

// What `tallyhost restore` does.
Result<> restore(Stage& target, ObjectStore& store, const archive::Image& image) {
  const auto put = [&](const std::string& rest, std::string_view body) -> Result<> {
    const std::string path = "/v1/restores/" + image.id + rest;
    if (target.insist({"PUT", path, {}, seal_body(path, body)})) return {};
    return fail(Code::failed, "refused", "{} was refused", path);
  };
  TH_TRY(put("", json{{"partitions", kPartitions}, {"largest_request_bytes", 0}, {"run", 1}}.dump()));
  std::map<GroupId, std::uint64_t> steps;
  const Term newest_term = TH_TRY(archive::cut_steps(store, image, [&](GroupId group, const Bytes& body) {
    return put(fmt::format("/groups/{}?step={}", group, steps[group]++), body);
  }));
  for (const auto& [name, service] : image.catalog.services) {
    for (const ServiceVersion& version : service.versions)
      TH_TRY(put("/services/" + name, encode(SavedVersion{version, TH_TRY(archive::read_module(store, version))})));
  }
  return put("/catalog", encode(FinishRestore{.saved = image.catalog, .newest_term = newest_term, .run = 1}));
}

// The image of that time. Where the clocks disagreed, it is those of the two times that the refusal names instead.
std::vector<Result<archive::Image>> images_around(ObjectStore& store, std::optional<std::int64_t> time_us) {
  const Result<archive::Image> image = archive::find_image(store, time_us);
  if (image || !time_us || image.error().reason != "undated") return {image};
  const std::vector<std::string> parts = absl::StrSplit(image.error().detail, "--to ");
  std::vector<Result<archive::Image>> ends;
  for (const std::string& part : {parts.at(1), parts.at(2)}) {
    absl::Time end;
    EXPECT_TRUE(absl::ParseTime(absl::RFC3339_full, part.substr(0, part.find(',')), &end, nullptr)) << part;
    EXPECT_EQ(absl::ToUnixMicros(end) <= *time_us, ends.empty());
    ends.push_back(archive::find_image(store, absl::ToUnixMicros(end)));
  }
  return ends;
}

class History {
 public:
  History(std::uint64_t seed, bool loses_objects)
      : loses_objects_(loses_objects), source_(seed, {.nodes = 5, .partitions = kPartitions}) {}

  void run() {
    if (std::getenv("TH_LOG") != nullptr) world_.print_log();  // NOLINT(concurrency-mt-unsafe): there is one thread.
    Limits& limits = world_.limits();
    if (random_.chance(0.7)) shrink_limits(limits, random_);
    limits.result_retention = Limits().result_retention;  // Every key is to replay.
    limits.expire_rows_interval = 1s;
    limits.archive_log_bytes = random_.one_of({16_KiB, 1_GiB});
    ASSERT_TRUE(source_.bed.form() && source_.insist(Model().definition(std::string(kTable))) &&
                source_.insist(deploy(guests().front().wasm)));
    for (const std::string_view name : {kTable, std::string_view("other")})
      clients_.emplace_back(source_.bed, std::string(name));
    world_.run_for(random_.between(0s, 3s));
    ASSERT_TRUE(source_.insist({"PUT", "/v1/archive", {}, R"({"destination": "/archive"})"}));
    ASSERT_NO_FATAL_FAILURE(suffer());
    ASSERT_NO_FATAL_FAILURE(catch_up());
    source_.bed.archive().lose_power();
    check_restores();
  }

 private:
  void suffer() {
    nemesis_.start();
    if (random_.chance(0.3)) {
      world_.after(random_.between(0s, kFaultyTime / 2), [this] {
        source_.bed.send(random_.pick(source_.bed.nodes()), {"POST", "/v1/tables/other/purge"}, 30s,
                         [](const Reply&) {});
      });
    }
    if (const Duration full_at = random_.between(0s, kFaultyTime - 5s); random_.chance(0.3)) {
      world_.after(full_at, [this] { source_.bed.archive().set_free_bytes(100); });
      world_.after(full_at + 4s, [this] { source_.bed.archive().set_free_bytes(std::nullopt); });
    }
    for (int left = loses_objects_ ? 3 : 0; left > 0; --left)
      world_.after(random_.between(0s, kFaultyTime), [this] { lose_an_object(); });
    world_.run_for(kFaultyTime);
    nemesis_.stop();
    for (Client& client : clients_) client.end();
    const auto quiet = [this] { return !nemesis_.busy() && std::ranges::all_of(clients_, &Client::has_ended); };
    ASSERT_TRUE(world_.run_until(quiet, 120s));
    ASSERT_TRUE(source_.bed.run_until_healthy(60s));
  }

  void lose_an_object() {
    FolderStore store(source_.bed.archive().files());
    std::string name = random_.one_of({archive::kHeads, archive::kBases, archive::kLogs, archive::kBlocks});
    for (int depth = name == archive::kLogs || name == archive::kBlocks ? 3 : 1; depth > 0; --depth) {
      const std::vector<std::string> names = store.list(name).value();
      if (names.empty()) return;
      name += "/" + random_.pick(names);
    }
    ASSERT_TRUE(store.remove(name));
  }

  void catch_up() {
    if (loses_objects_) world_.run_for(kAuditTime);
    for (Duration waited = 1s; waited <= 60s; waited += 1s) {
      world_.run_for(1s);
      const Reply status = source_.bed.fetch(random_.pick(source_.bed.nodes()), get("/v1/cluster"));
      if (is_retryable(status)) continue;
      const json archive = json::parse(status->body).at("archive");
      if (archive.at("following") && Duration(archive.at("lag_us").get<std::int64_t>()) < waited) return;
    }
    FAIL() << "the archive does not catch up";
  }

  void check_restores() {
    FolderStore store(source_.bed.archive().files());
    const archive::Head head = archive::read_head(store).value();
    std::vector<std::optional<std::int64_t>> times_us{std::nullopt};
    for (const archive::Span& span : head.spans) {
      if (loses_objects_ && &span != &head.spans.back()) continue;
      for (int left = kRestoresOfASpan; left > 0 && span.from.time_us < span.until.time_us; --left)
        times_us.emplace_back(span.from.time_us + random_.below(span.until.time_us - span.from.time_us));
    }
    std::map<Epoch, archive::Image> images;
    for (const std::optional<std::int64_t> time_us : times_us) {
      for (const Result<archive::Image>& image : images_around(store, time_us)) {
        ASSERT_TRUE(image) << image.error().detail;
        images[image->through] = *image;
      }
    }
    std::vector<std::size_t> reached(clients_.size());
    for (const auto& [epoch, image] : images) {
      Stage target(epoch.value, {.nodes = 1, .partitions = kPartitions, .replicas = 1});
      ASSERT_TRUE(target.bed.form());
      const Result<> restored = restore(target, store, image);
      ASSERT_TRUE(restored) << restored.error().detail;
      for (std::size_t at = 0; at < clients_.size(); ++at) {
        if (epoch == images.rbegin()->first) reached[at] = clients_[at].steps();
        const std::optional<std::size_t> steps = clients_[at].check(target.bed, reached[at]);
        ASSERT_TRUE(steps) << fmt::format("at epoch {}, client {} is at no step from {} on", epoch, at, reached[at]);
        reached[at] = *steps;
      }
    }
  }

  const bool loses_objects_;
  Stage source_;
  fake::World& world_ = source_.bed.world();
  fake::Random& random_ = source_.bed.random();
  Nemesis nemesis_{source_.bed, source_.counts};
  std::deque<Client> clients_;
};

TEST(Archive, RestoresOnlyStatesThatTheClusterHad) {
  for_each_seed(30, [](std::uint64_t seed) { History(seed, /*loses_objects=*/false).run(); });
}

TEST(Archive, BecomesWholeAgainAfterItLosesObjects) {
  for_each_seed(20, [](std::uint64_t seed) { History(seed, /*loses_objects=*/true).run(); });
}

}  // namespace
}  // namespace th::sim
