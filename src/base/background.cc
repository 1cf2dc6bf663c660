#include "base/background.h"

#include <atomic>
#include <utility>

#include "base/check.h"

namespace th {
namespace {

std::atomic<BackgroundBudget*> process_budget = nullptr;
thread_local BackgroundWork* current_work = nullptr;

}  // namespace

void BackgroundWork::set_budget(BackgroundBudget* budget) { process_budget = budget; }

bool BackgroundWork::may_start() {
  BackgroundBudget* const budget = process_budget;
  return budget == nullptr || budget->has_room();
}

void BackgroundWork::give_way() {
  BackgroundWork* const work = current_work;
  if (work == nullptr || work->patience_ <= 0us) return;
  work->settle();
  work->patience_ -= work->budget_->await_room(work->patience_);
}

BackgroundWork::BackgroundWork() : budget_(process_budget) {
  if (budget_ == nullptr) return;
  TH_CHECK(current_work == nullptr);
  current_work = this;
  settled_ = budget_->cost_of_thread();
}

BackgroundWork::~BackgroundWork() {
  if (budget_ == nullptr) return;
  settle();
  current_work = nullptr;
}

void BackgroundWork::settle() {
  const Duration cost = budget_->cost_of_thread();
  budget_->charge(cost - std::exchange(settled_, cost));
}

}  // namespace th
