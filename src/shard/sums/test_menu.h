#pragma once

#include "base/check.h"
#include "base/codec.h"
#include "shard/sums/menu_demand.h"
#include "shard/sums/shelf.h"
#include "shard/sums/top_audit.h"

namespace th::sums {

// Stands in for a cluster's menu, auditor and keepers. The versions are by partition.
class TestMenu {
 public:
  using Versions = std::vector<std::shared_ptr<const PartitionVersion>>;

  TestMenu(Env& env, std::shared_ptr<const Program> program) : env_(env), program_(std::move(program)) {}

  Demand& demand() { return demand_; }
  const std::shared_ptr<const Menu>& menu() const { return menu_; }

  // Unless it is listed. A top that it does not watch is summed whole.
  void list(const Job& job, const Versions& versions, bool watches = true) {
    const rows::Shape& shape = *versions[0]->find(job.inputs[0].table)->layout->shape;
    const Subject subject = subject_of(*program_, job, shape, 1min).value();
    if (menu_->find(subject.key)) return;
    std::vector<Menu::Item> items = menu_->items();
    std::vector<Menu::Keys> watched = menu_->watched();
    items.push_back(std::make_shared<const MenuItem>(item_for(job, subject)));
    if (!menu_->watched_by(subject.key.function)) {
      const TopLayout::Edition edition = watches ? audit(items.back()->job, versions) : TopLayout::Edition();
      watched.push_back(std::make_shared<const Watched>(subject.key.function,
                                                        encode(std::vector{WatchedList{.editions = {edition}}})));
    }
    menu_ = std::make_shared<const Menu>(items.size(), items, watched);
    families_.push_back(
        {items.back(), program_, menu_->layouts_of(subject.key), menu_->is_coarse(subject.key, env_.limits)});
  }

  // Makes the sums of all that is listed.
  void keep(Shelf& shelf, PartitionId partition, const rows::TableVersion& table) const {
    const auto sums = shelf.open({partition, table.layout->shape->table});
    while (!sums->advance(table, {families_}).value().is_done) {
    }
  }

 private:
  TopLayout::Edition audit(const Job& job, const Versions& versions) const {
    TopAudit audit({job}, env_.limits);
    for (; !audit.is_done(); audit.end_survey()) {
      TakeSurvey request = audit.request(versions.size());
      for (std::uint32_t partition = 0; partition < versions.size(); ++partition)
        request.partitions.emplace_back(partition);
      audit.take(take_survey(request, *program_, versions, env_.limits), TopAudit::Host::counted);
    }
    return audit.verdict().value_or(TopLayout::Edition());
  }

  Env& env_;
  const std::shared_ptr<const Program> program_;
  Demand demand_{env_};
  std::shared_ptr<const Menu> menu_ = std::make_shared<const Menu>();
  std::vector<Family> families_;
};

}  // namespace th::sums
