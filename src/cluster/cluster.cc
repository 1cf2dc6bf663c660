#include "cluster/cluster.h"

#include "catalog/machine.h"
#include "cluster/membership/catch_up.h"
#include "cluster/membership/changer.h"
#include "cluster/membership/contact.h"
#include "cluster/membership/founder.h"
#include "cluster/membership/inquirer.h"
#include "cluster/membership/level_keeper.h"
#include "cluster/membership/rescue_memory.h"
#include "cluster/membership/restarts.h"
#include "cluster/membership/split_finder.h"
#include "cluster/placement/governor.h"
#include "cluster/proposal_host.h"
#include "cluster/retention.h"
#include "cluster/status/reporter.h"
#include "cluster/table_jobs.h"

namespace th {

std::shared_ptr<StateMachine> make_catalog_machine(Env& env, const std::string& folder) {
  return std::make_shared<CatalogMachine>(env, folder);
}

// The parts hear of a new catalog in this order.
struct Cluster::Parts {
  Parts(Env& env, Bus& bus, Replicas& replicas, ClusterOptions given)
      : options(std::move(given)), catalog(env, bus, replicas), context{env, bus, replicas, catalog} {}

  cluster::Beat hear(const cluster::News& news) {
    if (news.bulletin) {
      router.learn(kCatalogGroup, news.bulletin->leader);
      joiner.note_sweep();
      contact.note_sweep();
    }
    lease.hear(news);
    cluster::Beat beat = steward.hear(news);
    rescue_memory.hear(news, beat);
    beat.follows = lease.on_record() && catalog->includes(news.stamp);
    beat.looping = restarts.looping();
    return beat;
  }

  ClusterOptions options;
  cluster::CatalogCopy catalog;
  cluster::Context context;
  cluster::LevelKeeper level_keeper{context};
  cluster::Inquirer inquirer{context, options};
  cluster::Lease lease{context, options.profile.address};
  cluster::RescueMemory rescue_memory{context};
  Router router{context};
  Proposer proposer{context, router};
  cluster::Restarts restarts{context.env};
  cluster::Refresher refresher{context, router};
  cluster::CatchUp catch_up{context};
  cluster::Enrolment enrolment{context, options};
  cluster::Founder founder{context, enrolment};
  cluster::Joiner joiner{context, options.profile, enrolment, proposer, refresher};
  cluster::Contact contact{context};
  LoadMeter meter{context.env};
  cluster::Steward steward{context, refresher, meter, restarts.was_stopped()};
  cluster::Retention retention{context, steward};
  cluster::Sweeper sweeper{context, enrolment, [this](const cluster::News& news) { return hear(news); }};
  cluster::Governor governor{context, sweeper, steward, lease};
  cluster::ProposalHost proposal_host{context, governor};
  cluster::SplitFinder split_finder{context};
  cluster::TableJobs table_jobs{context, proposer};
  cluster::Changer changer{context, proposer, refresher, sweeper, lease};
  cluster::Reporter reporter{context, joiner, steward, meter, lease, contact, restarts};
};

Result<std::unique_ptr<Cluster>> Cluster::open(Env& env, Bus& bus, Replicas& replicas, ClusterOptions options) {
  options.profile.release = env.release;
  auto parts = std::make_unique<Parts>(env, bus, replicas, std::move(options));
  TH_TRY(parts->catalog.load());
  TH_TRY(parts->enrolment.load());
  return std::unique_ptr<Cluster>(new Cluster(std::move(parts)));
}

Cluster::Cluster(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}
Cluster::~Cluster() = default;

void Cluster::form(const Formation& formation, Done<> done) { parts_->founder.form(formation, std::move(done)); }

const std::shared_ptr<const Catalog>& Cluster::catalog() const { return parts_->catalog.shared(); }
void Cluster::on_catalog(Task listener) { parts_->catalog.on_change(std::move(listener)); }
Result<> Cluster::await_recall(TableId table) {
  constexpr int kSweepsToRecall = 5;
  const Env& env = parts_->context.env;
  const Duration patience = kSweepsToRecall * env.limits.sweep_interval;
  const Instant now = env.loop.now();
  std::erase_if(missed_since_,
                [&](const auto& one) { return now - one.second > 10 * patience; });  // For a later rescue.
  if (now - missed_since_.try_emplace(table, now).first->second > patience) return {};
  return fail(Code::unavailable, "table_pending", "the catalog may be about to recall that the table was replaced");
}

void Cluster::refresh(Duration timeout, Done<> done) {
  parts_->refresher.refresh(timeout, [&lease = parts_->lease, done = std::move(done)](Result<> refreshed) mutable {
    if (!refreshed || !lease.awaits_declaration()) return done(std::move(refreshed));
    done(fail(Code::unavailable, "no_leader", "the rescue of the catalog is not recorded yet"));
  });
}
void Cluster::catch_up(std::uint64_t version, Duration timeout, Done<> done) {
  parts_->catch_up.reach(version, timeout, std::move(done));
}
void Cluster::change(CatalogChange change, Done<Unheard> done, ChangeOrigin origin) {
  parts_->changer.change(std::move(change), std::move(origin), std::move(done));
}

void Cluster::vouch() { parts_->inquirer.vouch(); }
bool Cluster::holds_lease() const { return parts_->lease.held(); }
void Cluster::stand_in(Fn<void(bool)> done) { parts_->lease.stand_in(std::move(done)); }
void Cluster::consult(Fn<void(bool)> done) { parts_->lease.consult(std::move(done)); }

std::optional<bool> Cluster::confirms_time(std::int64_t time_us, std::int64_t since_us) const {
  return parts_->governor.confirms_time(time_us, since_us);
}

Router& Cluster::router() { return parts_->router; }
Proposer& Cluster::proposer() { return parts_->proposer; }
LoadMeter& Cluster::meter() { return parts_->meter; }

bool Cluster::ready() const {
  if (parts_->lease.awaits_declaration()) return false;  // It refuses every token meanwhile.
  return parts_->reporter.ready();
}

std::int64_t Cluster::standby_time_us() const { return std::max(standby_time_us_, catalog()->standby->cursor.time_us); }

void Cluster::note_standby_time(std::uint64_t version, std::int64_t time_us) {
  if (catalog()->version >= version) standby_time_us_ = time_us;
}

bool Cluster::cut_off() const { return parts_->contact.cut_off(); }
void Cluster::set_warm(bool warm) { parts_->steward.set_warm(warm); }
void Cluster::set_loading(bool loading) { parts_->steward.set_loading(loading); }
void Cluster::set_stocked(bool stocked) { parts_->steward.set_stocked(stocked); }
void Cluster::on_stocktaking(std::function<Stock()> take) { parts_->steward.on_stocktaking(std::move(take)); }
void Cluster::on_coming_partitions(Fn<bool(std::span<const PartitionId>)> prepare) {
  parts_->steward.on_coming_partitions(std::move(prepare));
}
void Cluster::on_warmth(Fn<bool(PartitionId)> is_warm) { parts_->steward.on_warmth(std::move(is_warm)); }
void Cluster::step_aside(Task done) {
  parts_->restarts.note_stop();
  parts_->steward.step_aside(std::move(done));
}

void Cluster::on_inspection(Fn<void(NodeReport&)> fill_in) { parts_->reporter.on_inspection(std::move(fill_in)); }

void Cluster::report(Fn<void(ClusterReport)> done) { parts_->reporter.report(std::move(done)); }

}  // namespace th
