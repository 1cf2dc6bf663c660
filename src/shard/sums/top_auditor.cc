#include "shard/sums/top_auditor.h"

#include "base/check.h"
#include "base/limits.h"
#include "cluster/routing/detour.h"
#include "shard/run/find_program.h"

namespace th::sums {
namespace {

constexpr Duration kBetweenLooks = 1s;
constexpr Duration kSurveyTimeout = 10s;
constexpr std::size_t kMostOpenSurveys = 8;
// The keys of a spanning top are in all partitions, so a few hosts tell their weights as well as all would.
constexpr std::size_t kCountedHosts = 12;
constexpr std::uint32_t kLeastKeysOfAFurtherHost = 32;
// Hosts use an older edition until they have made their sums again.
constexpr std::size_t kMostEditions = 4;

}  // namespace

struct TopAuditor::Audit {
  TopAudit steps;
  Digest function{};
  Menu::Keys watched;  // As it began. Null for the first list.
  Menu::Layouts layouts;
  Epoch began;
  std::vector<std::pair<NodeId, std::vector<PartitionId>>> hosts;  // In random order.
  std::size_t unanswered = 0;
  std::vector<bool> were_seen;  // By layout, once it has concluded.
};

TopAuditor::TopAuditor(Env& env, Bus& bus, Cluster& cluster, Artifacts& artifacts, const Scheduler& scheduler,
                       MenuCopy& menu, Versions versions)
    : env_(env),
      bus_(bus),
      cluster_(cluster),
      artifacts_(artifacts),
      menu_(menu),
      versions_(std::move(versions)),
      spare_time_(env, scheduler),
      next_look_(env.loop),
      audits_(env.metrics.counter("sums_audits_total", "Audits of watched keys that this node has led")),
      editions_(env.metrics.counter("sums_editions_total", "Lists of watched keys that those have changed")) {
  detour::serve<TakeSurvey>(bus, [this](NodeId /*hop*/, TakeSurvey request, Done<Survey> done) {
    serve(std::move(request), std::move(done));
  });
  menu.on_change([this] { next_look_.start({}, [this] { look(); }); });
  if (env.limits.stored_sums_percent > 0) next_look_.start(kBetweenLooks, [this] { look(); });
}

void TopAuditor::serve(TakeSurvey request, Done<Survey> done) {
  std::shared_ptr<const Program> program = find_program(artifacts_, request.job);
  if (!program || open_surveys_ == kMostOpenSurveys)
    return done(fail(Code::unavailable, "no_survey", "node {} cannot take a survey now", env_.self));
  ++open_surveys_;
  std::vector<std::shared_ptr<const PartitionVersion>> versions;
  for (const PartitionId partition : request.partitions) versions.push_back(versions_(partition));
  const bool is_urgent = request.is_urgent;
  const auto survey = std::make_shared<Result<Survey>>();
  auto work = [&limits = env_.limits, survey, request = std::move(request), program = std::move(program),
               versions = std::move(versions)] { *survey = take_survey(request, *program, versions, limits); };
  auto then = [this, survey, done = std::move(done)]() mutable {
    --open_surveys_;
    done(std::move(*survey));
  };
  is_urgent ? offload(env_, Pool::request, std::move(work), std::move(then))
            : spare_time_.run(std::move(work), std::move(then));
}

// A function without a list goes first, and takes the place of any other audit.
void TopAuditor::look() {
  next_look_.start(kBetweenLooks, [this] { look(); });
  const Instant now = env_.loop.now();
  const std::shared_ptr<const Menu> menu = menu_.menu();
  std::map<Digest, std::vector<Menu::Item>> by_function;
  for (const Menu::Item& item : menu_.decides() ? std::span(menu->items()) : std::span<const Menu::Item>()) {
    if (item->has_tops()) by_function[item->key.function].push_back(item);
  }
  std::erase_if(schedules_, [&](const auto& each) { return !by_function.contains(each.first); });
  if (running_ && !schedules_.contains(running_->function)) running_ = nullptr;
  for (const bool has_list : {false, true}) {
    if (running_ && (has_list || !running_->watched)) return;
    for (const auto& [function, items] : by_function) {
      using enum AuditSchedule::List;
      const Menu::Keys watched = menu->watched_by(function);
      if ((watched != nullptr) != has_list) continue;
      const auto list = !watched ? none : menu_.is_due_for_audit(*watched) ? from_before_purge : usual;
      AuditSchedule& schedule = schedules_.try_emplace(function, env_.limits.slicing_patience, now).first->second;
      if (auto scope = schedule.take_due(items, list, now)) return start(*menu, *std::move(scope));
    }
  }
}

void TopAuditor::start(const Menu& menu, TopAudit::Scope scope) {
  audits_.Increment();
  std::map<NodeId, std::vector<PartitionId>> led;
  const Catalog& catalog = *cluster_.catalog();
  for (std::uint32_t number = 0; number < catalog.partitions; ++number) {
    const GroupId group = group_of(PartitionId(number));
    const NodeId leader = cluster_.router().leader(group);
    led[leader ? leader : catalog.placement[group.value].front()].emplace_back(number);
  }
  const Digest function = scope.items[0]->key.function;
  running_ = std::make_shared<Audit>(TopAudit(std::move(scope), env_.limits), function, menu.watched_by(function),
                                     menu.layouts_of(function), bus_.epochs().now());
  auto& hosts = running_->hosts;
  hosts.assign(led.begin(), led.end());
  for (std::size_t at = 1; at < hosts.size(); ++at) std::swap(hosts[at], hosts[env_.loop.random() % (at + 1)]);
  ask(running_, TopAudit::Host::counted);
}

void TopAuditor::ask(const std::shared_ptr<Audit>& audit, TopAudit::Host hosts) {
  const auto counted = std::span(audit->hosts).first(std::min(audit->hosts.size(), kCountedHosts));
  const auto asked = hosts == TopAudit::Host::counted ? counted : std::span(audit->hosts).subspan(counted.size());
  std::size_t partitions = 0;
  for (const auto& [host, led] : counted) partitions += led.size();
  TakeSurvey request = audit->steps.request(partitions);
  request.most_keys = std::max<std::uint32_t>(
      request.most_keys * counted.size() / std::max(asked.size(), counted.size()), kLeastKeysOfAFurtherHost);
  audit->unanswered = asked.size();
  for (const auto& [host, led] : asked) {
    request.partitions = led;
    const Way way = cluster_.router().way(group_of(led[0]));
    detour::ask(bus_, way.to == host ? way : Way{host}, request, kSurveyTimeout,
                [this, audit, hosts, host](const Result<Survey>& survey) {
                  if (audit != running_) return;
                  audit->steps.take(survey, hosts);
                  // Each of the many surveys to come would wait for it again.
                  if (!survey) std::erase_if(audit->hosts, [host](const auto& each) { return each.first == host; });
                  if (--audit->unanswered == 0) on_answers(audit, hosts);
                });
  }
}

void TopAuditor::on_answers(const std::shared_ptr<Audit>& audit, TopAudit::Host hosts) {
  if (hosts == TopAudit::Host::counted && audit->steps.has_local_tops() && audit->hosts.size() > kCountedHosts)
    return ask(audit, TopAudit::Host::further);
  audit->steps.end_survey();
  if (!audit->hosts.empty() && audit->steps.has_seen_hosts())
    return audit->steps.is_done() ? conclude(audit) : ask(audit, TopAudit::Host::counted);
  TH_PROBE("sums.audit_failed");
  running_ = nullptr;
}

void TopAuditor::conclude(const std::shared_ptr<Audit>& audit) {
  const auto judge = [audit] {
    for (const auto& layout : audit->layouts) audit->were_seen.push_back(audit->steps.has_seen(*layout));
    return audit->steps.verdict(audit->layouts.empty() ? nullptr : audit->layouts[0].get());
  };
  offload(env_, Pool::request, judge, [this, audit](std::optional<TopLayout::Edition> edition) {
    if (audit != running_) return;
    running_ = nullptr;
    publish(*audit, std::move(edition));
    look();
  });
}

void TopAuditor::publish(const Audit& audit, std::optional<TopLayout::Edition> edition) {
  const Instant now = env_.loop.now();
  AuditSchedule& schedule = schedules_.at(audit.function);
  if (menu_.menu()->watched_by(audit.function) != audit.watched) return;

  using Editions = std::vector<TopLayout::Edition>;
  Editions editions = audit.layouts.empty() ? Editions() : decode<Editions>(audit.watched->lists).value();
  if (!schedule.needs_old_editions(now)) editions.resize(std::min<std::size_t>(editions.size(), 1));
  const bool is_audited = std::ranges::all_of(std::views::take(audit.were_seen, std::ssize(editions)), std::identity());
  const bool changes = edition.has_value();
  // An edition that no host has finished is of the least use.
  if (changes && editions.size() >= kMostEditions)
    editions.erase(schedule.is_being_made(now) ? editions.begin() : editions.end() - 1);
  if (changes) editions.insert(editions.begin(), *std::move(edition));
  const Epoch audited = is_audited ? audit.began : audit.watched->audited;
  if (!menu_.set_watched({audit.function, encode(editions), audited})) return;
  schedule.on_verdict(audit.steps, changes, now);
  if (!changes) return;
  TH_PROBE("sums.new_edition");
  editions_.Increment();
}

}  // namespace th::sums
