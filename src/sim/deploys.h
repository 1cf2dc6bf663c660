#pragma once

#include <optional>
#include <vector>

#include "sim/verdict.h"

namespace th::sim {

// The checker of deploys: a call may not run an artifact that had been replaced, with an acknowledgement, before the
// call was first sent.
class Deploys {
 public:
  using Moment = std::uint64_t;

  explicit Deploys(Verdict& verdict) : verdict_(verdict) {}

  Moment now() const { return now_; }
  // Gives the deploy's number. One that is never acknowledged may take effect at any later time.
  std::size_t on_sent(std::string artifact);
  void on_acknowledged(std::size_t number) { deploys_[number].acknowledged = ++now_; }
  void check(std::uint64_t call, Moment sent, const std::string& artifact);

 private:
  struct Deploy {
    std::string artifact;
    Moment sent = 0;
    std::optional<Moment> acknowledged;
  };

  bool replaced_by(const Deploy& deploy, Moment moment) const;

  Verdict& verdict_;
  Moment now_ = 0;
  std::vector<Deploy> deploys_;
};

}  // namespace th::sim
