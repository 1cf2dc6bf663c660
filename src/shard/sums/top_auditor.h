#pragma once

#include <map>

#include "deploy/artifacts.h"
#include "shard/run/spare_time.h"
#include "shard/sums/menu_copy.h"
#include "shard/sums/top_schedule.h"

namespace th::sums {

// Keeps the lists of watched keys. Every host takes surveys, and the node that decides the menu runs the audits that
// are due, one at a time. Loop thread only.
class TopAuditor {
 public:
  // Null unless the node has a sound replica.
  using Versions = Fn<std::shared_ptr<const PartitionVersion>(PartitionId)>;

  TopAuditor(Env& env, Bus& bus, Cluster& cluster, Artifacts& artifacts, const Scheduler& scheduler, MenuCopy& menu,
             Versions versions);

 private:
  struct Audit;

  void serve(TakeSurvey request, Done<Survey> done);
  void look();
  // Whether it has started an audit.
  bool consider(const Menu& menu, const SumsKey& key, std::span<const Menu::Item> items);
  void start(const Menu& menu, const SumsKey& key, TopAudit::Scope scope);
  void ask(const std::shared_ptr<Audit>& audit, TopAudit::Host hosts);
  void on_answers(const std::shared_ptr<Audit>& audit, TopAudit::Host hosts);
  void conclude(const std::shared_ptr<Audit>& audit);
  void publish(const Audit& audit, std::optional<TopLayout::Edition> edition);

  Env& env_;
  Bus& bus_;
  Cluster& cluster_;
  Artifacts& artifacts_;
  MenuCopy& menu_;
  Versions versions_;
  SpareTime spare_time_;
  std::size_t open_surveys_ = 0;

  std::map<SumsKey, AuditSchedule> schedules_;  // The filters of a common list are zero.
  Instant deciding_since_;
  std::shared_ptr<Audit> running_;  // The answers of any other are dropped.
  Timer next_look_;
  prometheus::Counter& audits_;
  prometheus::Counter& editions_;
};

}  // namespace th::sums
