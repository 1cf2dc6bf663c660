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

constexpr std::size_t kMostFilters = 64;  // Of one function. The others use its common list.

std::vector<abi::Rank> longest_ranks(std::span<const Menu::Item> items) {
  std::vector<abi::Rank> ranks = items[0]->job.ranks;
  for (const Menu::Item& item : items) {
    for (std::size_t at = 0; at < ranks.size(); ++at)
      ranks[at].keep = std::max(ranks[at].keep, rank_at(item->job.ranks, at).keep);
  }
  return ranks;
}

bool selects_values(const Job& job) {
  return std::ranges::any_of(job.inputs[0].filters, [](const BoundFilter& filter) {
    return filter.compare == abi::Compare::eq || filter.compare == abi::Compare::in;
  });
}

// None if they are damaged.
std::vector<WatchedList> lists_of(const Menu& menu, const Digest& function) {
  if (!menu.has_own_list({function})) return {};
  return decode<std::vector<WatchedList>>(menu.watched_by(function)->lists).value();
}

}  // namespace

struct TopAuditor::Audit {
  TopAudit steps;
  SumsKey key;
  Layouts layouts;  // In use as it began.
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
      deciding_since_(env.loop.now()),
      next_look_(env.loop),
      audits_(env.metrics.counter("sums_audits_total", "Audits of watched keys that this node has led")),
      editions_(env.metrics.counter("sums_editions_total", "Lists of watched keys that those have changed")) {
  detour::serve<TakeSurvey>(bus, [this](NodeId /*hop*/, TakeSurvey request, Done<Survey> done) {
    serve(std::move(request), std::move(done));
  });
  menu.on_change([this] { next_look_.start({}, [this] { look(); }); });
  if (env.limits.partial_cache_bytes > 0) next_look_.start(kBetweenLooks, [this] { look(); });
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
  if (!menu_.decides()) deciding_since_ = now;
  std::map<Digest, std::vector<Menu::Item>> by_function;
  for (const Menu::Item& item : menu_.decides() ? std::span(menu->items()) : std::span<const Menu::Item>()) {
    if (item->has_tops()) by_function[item->key.function].push_back(item);
  }
  std::erase_if(schedules_, [&](const auto& each) {
    return !by_function.contains(each.first.function) || (each.first.filters != Digest() && !menu->find(each.first));
  });
  if (running_ && !schedules_.contains(running_->key)) running_ = nullptr;
  for (const auto& [function, items] : by_function) {
    if (running_ && running_->layouts.empty()) return;
    if (!menu->has_own_list({function})) consider(*menu, {function}, items);
  }
  for (const bool of_values : {true, false}) {
    for (const auto& [function, items] : by_function) {
      if (running_ || !menu->has_own_list({function}) || consider(*menu, {function}, items)) continue;
      for (std::size_t at = 0; at < items.size() && !running_; ++at) {
        const SumsKey& key = items[at]->key;
        const bool is_audited =
            (at < kMostFilters && !items[at]->job.inputs[0].filters.empty()) || menu->has_own_list(key);
        if (is_audited && selects_values(items[at]->job) == of_values) consider(*menu, key, items);
      }
    }
  }
}

bool TopAuditor::consider(const Menu& menu, const SumsKey& key, std::span<const Menu::Item> items) {
  using enum AuditSchedule::List;
  const Instant now = env_.loop.now();
  const Duration unit = env_.limits.sums_patience;
  AuditSchedule& schedule = schedules_.try_emplace(key, unit, now).first->second;
  AuditSchedule::List list = menu.has_own_list(key) ? own : key.filters == Digest() ? none : common;
  if (list == own && menu_.is_due_for_audit(*menu.watched_by(key.function))) {
    const std::vector<WatchedList> lists = lists_of(menu, key.function);
    const Epoch audited = std::ranges::find(lists, key.filters, &WatchedList::filters)->audited;
    if (menu_.is_due_for_audit({.audited = audited})) list = outdated;
  }
  // A node that has just begun to decide may have just started, and its hosts too.
  const bool rests = now < deciding_since_ + unit && !schedules_.at({key.function}).is_being_made(now);
  if (rests && (list == own || list == common)) {
    schedule.note_sums_made();
    return false;
  }
  std::optional<TopAudit::Scope> scope = schedule.take_due(longest_ranks(items), list, now);
  if (!scope) return false;

  const std::vector<abi::Rank> ranks = std::move(scope->job.ranks);
  scope->job = (key.filters == Digest() ? items[0] : menu.find(key))->job;
  scope->job.ranks = ranks;
  // The common list is of all rows, unless the function fails on those that its filters keep from it.
  if (key.filters == Digest() && !schedule.has_failed()) scope->job.inputs[0].filters.clear();
  // A threshold seldom has leaders of its own, so its audit can wait for spare time.
  if (list == common && !selects_values(scope->job)) scope->is_urgent = false;
  if (list != none) scope->newest = menu.layouts_of(key)[0];
  start(menu, key, *std::move(scope));
  return true;
}

void TopAuditor::start(const Menu& menu, const SumsKey& key, TopAudit::Scope scope) {
  audits_.Increment();
  std::map<NodeId, std::vector<PartitionId>> led;
  const Catalog& catalog = *cluster_.catalog();
  for (std::uint32_t number = 0; number < catalog.partitions; ++number) {
    const GroupId group = group_of(PartitionId(number));
    const NodeId leader = cluster_.router().leader(group);
    led[leader ? leader : catalog.placement[group.value].front()].emplace_back(number);
  }
  if (led.empty()) return;
  running_ =
      std::make_shared<Audit>(TopAudit(std::move(scope), env_.limits), key, menu.layouts_of(key), bus_.epochs().now());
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
    return audit->steps.verdict();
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
  const std::shared_ptr<const Menu> menu = menu_.menu();
  AuditSchedule& schedule = schedules_.at(audit.key);
  const auto number = [](const auto& layout) { return layout->edition(); };
  if (!std::ranges::equal(menu->layouts_of(audit.key), audit.layouts, {}, number, number)) return;
  const bool changes = edition.has_value();
  if (audit.steps.scope().is_borrowed && !changes) return schedule.on_verdict(audit.steps, changes, now);

  std::vector<WatchedList> lists = lists_of(*menu, audit.key.function);
  std::erase_if(lists, [&](const WatchedList& list) {
    return list.filters != Digest() && !menu->find({audit.key.function, list.filters});
  });
  // A filter's own list starts with the editions for which it has sums.
  if (!menu->has_own_list(audit.key))
    lists.push_back(lists.empty() ? WatchedList()
                                  : WatchedList{audit.key.filters, lists[0].audited, lists[0].editions});
  auto& [filters, audited, editions] = *std::ranges::find(lists, audit.key.filters, &WatchedList::filters);
  if (!schedule.needs_old_editions(now) && editions.size() > 1) editions.resize(1);
  // Each change of it is a new edition of the menu.
  if ((editions.empty() || menu_.is_due_for_audit({.audited = audited})) &&
      std::ranges::all_of(std::views::take(audit.were_seen, std::ssize(editions)), std::identity())) {
    audited = audit.began;
  }
  // An edition that no host has finished is of the least use.
  if (changes && editions.size() >= kMostEditions)
    editions.erase(schedule.is_being_made(now) ? editions.begin() : editions.end() - 1);
  if (changes) editions.insert(editions.begin(), *std::move(edition));
  const Epoch earliest = std::ranges::min_element(lists, {}, &WatchedList::audited)->audited;
  if (!menu_.set_watched({audit.key.function, encode(lists), earliest})) return;
  schedule.on_verdict(audit.steps, changes, now);
  if (!changes) return;
  TH_PROBE("sums.new_edition");
  editions_.Increment();
}

}  // namespace th::sums
