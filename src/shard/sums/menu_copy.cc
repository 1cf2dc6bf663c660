#include "shard/sums/menu_copy.h"

#include <absl/container/flat_hash_set.h>

#include "base/check.h"
#include "base/ensure.h"
#include "base/limits.h"

namespace th::sums {
namespace {

constexpr Duration kFirstTickAfter = 200ms;  // And so on until the deciding node has answered.
constexpr Duration kBetweenTicks = 10s;
constexpr Duration kBetweenWatches = 2s;
// The wishes of one wave of calls travel together, and those of all hosts make one edition.
constexpr Duration kGather = 10ms;
constexpr Duration kRetryAfter = 300ms;
constexpr Duration kAskTimeout = 3s;
// While no node decides. Hosts wish again for what keeps being asked.
constexpr std::size_t kMostUnreported = 4096;

std::size_t count_hosts(const Catalog& catalog) {
  const auto is_host = [](const auto& node) { return node.second.up() && node.second.profile.role == NodeRole::data; };
  return std::max<std::size_t>(std::ranges::count_if(catalog.nodes, is_host), 1);
}

template <class Part>
using Shared = std::vector<std::shared_ptr<const Part>>;

// The parts with these hashes, from the own ones and those that were sent.
template <class Part>
Result<Shared<Part>> assemble(std::span<const std::uint64_t> hashes, const Shared<Part>& own,
                              std::span<const std::uint64_t> own_hashes, std::vector<Part> sent) {
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<const Part>> known;
  for (std::size_t at = 0; at < own.size(); ++at) known[own_hashes[at]] = own[at];
  for (Part& part : sent) {
    const std::uint64_t hash = checksum(encode(part));
    known[hash] = std::make_shared<const Part>(std::move(part));
  }
  Shared<Part> parts;
  for (const std::uint64_t hash : hashes) {
    TH_ENSURE(known.contains(hash), "a menu comes with all that its receiver lacks");
    parts.push_back(known.at(hash));
  }
  return parts;
}

Result<std::shared_ptr<const Menu>> assemble(const Menu& own, Result<MenuContent> reply) {
  MenuContent content = TH_TRY(std::move(reply));
  TH_ENSURE(content.item_count <= content.hashes.size(), "a menu has a hash for each item");
  for (const MenuItem& item : content.items) TH_ENSURE(item.job.inputs.size() == 1, "an item reads one table");
  const std::span hashes(content.hashes);
  const std::span own_hashes(own.hashes());
  auto items = TH_TRY(assemble(hashes.first(content.item_count), own.items(), own_hashes, std::move(content.items)));
  auto watched = TH_TRY(assemble(hashes.subspan(content.item_count), own.watched(),
                                 own_hashes.subspan(own.items().size()), std::move(content.watched)));
  return std::make_shared<const Menu>(content.number, std::move(items), std::move(watched));
}

}  // namespace

MenuCopy::MenuCopy(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster, Demand& demand)
    : env_(env),
      bus_(bus),
      replicas_(replicas),
      cluster_(cluster),
      demand_(demand),
      file_(env, bus.epochs()),
      menu_(env.limits.partial_cache_bytes > 0 ? file_.read() : std::make_shared<const Menu>()),
      next_watch_(env.loop),
      next_report_(env.loop),
      next_tick_(env.loop),
      next_announcement_(env.loop),
      items_gauge_(env.metrics.gauge("sums_menu_items", "Functions and filters that are to have stored sums")) {
  bus.epochs().witness(file_.purged().next());
  counted_since_ = bus.epochs().now();
  items_gauge_.Set(static_cast<double>(menu_->items().size()));
  demand.set_menu(menu_);
  demand.on_wanted([this] { report_soon(kGather); });
  detour::serve<ReportUses>(bus, [this](NodeId /*hop*/, ReportUses report, Done<Menu::Edition> reply) {
    reply(take_report(std::move(report)));
  });
  detour::serve<FetchMenu>(
      bus, [this](NodeId /*hop*/, const FetchMenu& request, Done<MenuContent> reply) { reply(content_for(request)); });
  bus.on<MenuChanged>([this](NodeId from, MenuChanged changed) {
    latest_ = changed.edition;
    if (is_on() && changed.edition > menu_->edition()) fetch(from);
  });
  if (env.limits.partial_cache_bytes > 0) next_tick_.start(kFirstTickAfter, [this] { tick(); });
  next_watch_.start(kBetweenWatches, [this] { watch_partitions(); });
}

std::shared_ptr<const Menu> MenuCopy::menu() const {
  const std::lock_guard lock(mutex_);
  return menu_;
}

bool MenuCopy::is_on() const { return env_.limits.partial_cache_bytes > 0; }

bool MenuCopy::decides() const { return replicas_.leads(kCatalogGroup); }

bool MenuCopy::is_settled() const { return latest_ && *latest_ <= menu_->edition() && !reporting_ && !report_due_; }

void MenuCopy::propose(std::vector<Use> wanted) {
  std::ranges::move(wanted, std::back_inserter(unreported_));
  report_soon(0us);
}

void MenuCopy::tick() {
  next_tick_.start(latest_ || env_.limits.partial_cache_bytes == 0 ? kBetweenTicks : kFirstTickAfter,
                   [this] { tick(); });
  file_.note_purge(*cluster_.catalog()->last_purge);
  reports_listed_ = true;
  report_soon(0us);
  if (!decides()) return planner_.reset();
  planner().tidy(*cluster_.catalog(), env_.loop.now());
  publish();
}

void MenuCopy::report_soon(Duration delay) {
  if (!is_on() || !cluster_.catalog()->cluster) return;
  report_due_ = true;
  if (!reporting_ && !next_report_.pending()) next_report_.start(delay, [this] { report(); });
}

void MenuCopy::report() {
  ReportUses sent{env_.self, menu_->edition(), file_.purged(), counted_since_, std::exchange(unreported_, {})};
  std::ranges::move(demand_.take_uses(reports_listed_), std::back_inserter(sent.uses));
  const bool had_listed = std::exchange(reports_listed_, false);
  const Epoch began = bus_.epochs().now();
  reporting_ = true;
  report_due_ = false;
  auto on_reply = [this, had_listed, began, since = sent.since, uses = sent.uses](Result<Menu::Edition> edition) {
    reporting_ = false;
    if (!edition) {
      cluster_.router().doubt(kCatalogGroup);
      if (since == counted_since_ && unreported_.size() + uses.size() <= kMostUnreported)
        std::ranges::copy_if(uses, std::back_inserter(unreported_), [](const Use& use) { return !!use.wanted; });
      return report_soon(kRetryAfter);
    }
    if (had_listed) counted_since_ = std::max(counted_since_, began);
    latest_ = *edition;
    if (*edition > menu_->edition()) fetch(std::nullopt);
    if (report_due_) report_soon(kGather);
  };
  cluster_.router().ask_leader(kCatalogGroup, sent, kAskTimeout, std::move(on_reply));
}

Result<Menu::Edition> MenuCopy::take_report(ReportUses report) {
  if (!decides()) return fail(Code::unavailable, "no_leader", "node {} does not lead the catalog", env_.self);
  if (report.edition > menu_->edition()) {
    TH_PROBE("menu.decider_was_behind");
    fetch(report.sender);
    return fail(Code::unavailable, "no_leader", "node {} is fetching a later menu", env_.self);
  }
  // A node whose own limit is zero still decides for the others.
  if (!next_tick_.pending()) next_tick_.start(kBetweenTicks, [this] { tick(); });
  file_.note_purge(report.purged);
  planner().take(std::move(report.uses), report.since, count_hosts(*cluster_.catalog()), env_.loop.now());
  publish();
  return menu_->edition();
}

MenuPlanner& MenuCopy::planner() {
  const auto draw_salt = [this] { return env_.level >= kPinningLevel ? env_.loop.random() : 0; };
  if (!planner_) {
    planner_.emplace(MenuPlanner::Bounds{.deploy_life = 4 * env_.limits.sums_patience, .draw_salt = draw_salt}, *menu_,
                     env_.loop.now());
  }
  planner_->renew_until(file_.outdated());
  return *planner_;
}

bool MenuCopy::set_watched(Watched watched) {
  if (!decides() || !planner().set_watched(std::move(watched))) return false;
  publish();
  return true;
}

void MenuCopy::publish() {
  std::optional<Menu> next = planner().take_changes(menu_->edition().number + 1);
  if (!next || next->edition().hash == menu_->edition().hash) return;
  adopt(std::make_shared<const Menu>(*std::move(next)));
  if (next_announcement_.pending()) return;
  next_announcement_.start(kGather, [this] {
    for (const auto& [node, info] : cluster_.catalog()->nodes) {
      if (node != env_.self && info.up()) bus_.send(node, MenuChanged{menu_->edition()});
    }
  });
}

// Without a source, it asks the catalog's leader, perhaps by a detour.
void MenuCopy::fetch(std::optional<NodeId> source) {
  if (std::exchange(fetching_, true)) return;
  auto on_reply = [this, own = menu_](Result<MenuContent> content) {
    fetching_ = false;
    const std::shared_ptr<const Menu> theirs = assemble(*own, std::move(content)).value_or(nullptr);
    if (theirs && theirs->edition() > menu_->edition()) {
      planner_.reset();
      adopt(theirs);
    }
    if (latest_ > menu_->edition()) report_soon(theirs ? kGather : kRetryAfter);
  };
  const FetchMenu request{menu_->hashes()};
  source ? void(bus_.ask(*source, request, kAskTimeout, std::move(on_reply)))
         : cluster_.router().ask_leader(kCatalogGroup, request, kAskTimeout, std::move(on_reply));
}

MenuContent MenuCopy::content_for(const FetchMenu& request) const {
  const absl::flat_hash_set<std::uint64_t> known(request.hashes.begin(), request.hashes.end());
  const std::size_t items = menu_->items().size();
  MenuContent content{menu_->edition().number, menu_->hashes(), static_cast<std::uint32_t>(items)};
  for (std::size_t at = 0; at < content.hashes.size(); ++at) {
    if (known.contains(content.hashes[at])) continue;
    at < items ? content.items.push_back(*menu_->items()[at])
               : content.watched.push_back(*menu_->watched()[at - items]);
  }
  return content;
}

void MenuCopy::adopt(std::shared_ptr<const Menu> menu) {
  {
    const std::lock_guard lock(mutex_);
    menu_ = std::move(menu);
  }
  items_gauge_.Set(static_cast<double>(menu_->items().size()));
  demand_.set_menu(menu_);
  store();
  for (Task& listener : listeners_) listener();
}

void MenuCopy::watch_partitions() {
  next_watch_.start(kBetweenWatches, [this] { watch_partitions(); });
  const bool has_any =
      std::ranges::any_of(replicas_.groups(), [](GroupId group) { return kind_of(group) == GroupKind::partition; });
  if (std::exchange(has_partitions_, has_any) != has_any) store();
}

void MenuCopy::store() {
  if (!has_partitions_) return;
  file_.note_purge(*cluster_.catalog()->last_purge);
  file_.save(*has_partitions_ && is_on() && menu_->edition() != Menu::Edition() ? menu_ : nullptr);
}

void MenuCopy::purge(Done<> done) {
  file_.note_purge(bus_.epochs().now());
  bus_.epochs().witness(file_.purged().next());
  counted_since_ = bus_.epochs().now();
  demand_.clear();
  unreported_.clear();
  file_.erase(std::move(done));
}

}  // namespace th::sums
