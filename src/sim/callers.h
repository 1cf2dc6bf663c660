#pragma once

#include <deque>

#include "sim/deploys.h"
#include "sim/ledger.h"
#include "sim/publications.h"
#include "sim/sweep.h"
#include "sim/testbed.h"

namespace th::sim {

// Clients that call the audit service. Everything that they get back goes to the checkers.
class Callers {
 public:
  using CallNumber = Publications::CallNumber;

  // Their keys and the counts of their statuses start with `name`, which outlives them.
  Callers(Testbed& bed, Ledger& ledger, Deploys& deploys, Counts& counts, std::string_view name = "call")
      : bed_(bed), ledger_(ledger), deploys_(deploys), counts_(counts), name_(name), publications_(bed.verdict()) {}

  // A call that has not been sent yet. One without a key may be sent only once.
  CallNumber prepare(Question question, bool keyed = true);
  // Gives the key of a call that published nothing to another question.
  void amend(CallNumber number, Question question) { calls_[number] = {std::move(question), true}; }
  // One try. `done` gets the reply after the checkers.
  void send(CallNumber number, NodeId via, Duration deadline, Fn<void(const Reply&)> done);
  bool published(CallNumber number) const { return publications_.find(number) != nullptr; }
  CallNumber count() const { return calls_.size(); }
  bool keyed(CallNumber number) const { return calls_[number].keyed; }
  bool declared(CallNumber number) const { return calls_[number].question.declared; }

  // Tries through random nodes until the call has a result or `tries` are used up.
  void persist(CallNumber number, unsigned tries);
  // Goes back to a published call through a random node: replays it, reads it or its receipt, or misuses its key.
  void revisit(CallNumber number);
  // Reads the rows of one key, once.
  void read(std::int64_t account, NodeId via);

  // The calls that persist, apart from declared ones, so that those take no other's place.
  std::size_t pending() const { return pending_; }

 private:
  struct Call {
    Question question;
    bool keyed = false;
    bool wants_receipt = false;
    std::optional<Ledger::Moment> asked;
    Duration asked_at{0};
    Deploys::Moment deploys_before = 0;
  };

  HttpRequest request_for(CallNumber number, const Question& question, Duration deadline) const;
  void judge(CallNumber number, const Reply& reply);
  bool may_have_expired(CallNumber number);
  void check_receipt(CallNumber number, const Reply& reply);

  Testbed& bed_;
  Ledger& ledger_;
  Deploys& deploys_;
  Counts& counts_;
  std::string_view name_;
  Publications publications_;
  std::deque<Call> calls_;
  std::size_t pending_ = 0;
};

}  // namespace th::sim
