#include "sim/callers.h"

#include <set>

#include "sim/requests.h"

namespace th::sim {
namespace {

constexpr Duration kDeadline = 800ms;

}  // namespace

Callers::CallNumber Callers::prepare(Question question, bool keyed) {
  calls_.push_back({std::move(question), keyed, bed_.random().chance(0.2)});
  return calls_.size() - 1;
}

HttpRequest Callers::request_for(CallNumber number, const Question& question, Duration deadline) const {
  HttpRequest request = ask(question);
  request.headers.emplace_back("tallyhost-deadline-ms", std::to_string(deadline / 1ms));
  if (calls_[number].keyed) request.headers.emplace_back("idempotency-key", fmt::format("{}-{}", name_, number));
  if (calls_[number].wants_receipt) request.headers.emplace_back("tallyhost-receipt", "full");
  return request;
}

void Callers::send(CallNumber number, NodeId via, Duration deadline, Fn<void(const Reply&)> done) {
  Call& call = calls_[number];
  if (!call.asked) {
    call.asked = ledger_.now();
    call.deploys_before = deploys_.now();
    call.asked_at = bed_.world().elapsed();
  }
  HttpRequest request = request_for(number, call.question, deadline);
  log::debug("call {} through node {}: {} {}", number, via, request.target, request.body);
  bed_.send(via, std::move(request), deadline + 1s, [this, number, done = std::move(done)](const Reply& reply) mutable {
    judge(number, reply);
    done(reply);
  });
}

void Callers::persist(CallNumber number, unsigned tries) {
  fake::Random& random = bed_.random();
  const auto deadline = random.one_of<Duration>({kDeadline, kDeadline, kDeadline, kDeadline, 3s, 50ms, 3ms});
  if (!declared(number)) ++pending_;
  send(number, random.pick(bed_.nodes()), deadline, [this, number, tries](const Reply& reply) {
    const bool again = tries > 1 && calls_[number].keyed && is_retryable(reply);
    bed_.world().after(again ? bed_.random().between(0ms, 300ms) : 0ms, [this, number, tries, again] {
      if (again) persist(number, tries - 1);
      if (!declared(number)) --pending_;
    });
  });
}

void Callers::judge(CallNumber number, const Reply& reply) {
  log::debug("call {}: {}", number, describe(reply));
  ++counts_[fmt::format("{}.{}", name_, reply ? reply->status : 0)];
  if (!reply) return;
  if (reply->status == 200) {
    if (!publications_.on_result(number, *reply)) return void(++counts_["call.same_result_again"]);
    deploys_.check(number, calls_[number].deploys_before, header_of(*reply, "tallyhost-artifact"));
    const std::optional<Answer> answer = parse_answer(reply->body);
    if (!answer) return bed_.verdict().violate("interface", "call {}: {}", number, describe(reply));
    return ledger_.check(calls_[number].question, calls_[number].asked.value_or(0), *answer);
  }
  if (reply->status == 410) {
    if (!may_have_expired(number)) bed_.verdict().violate("P3", "the result of call {} expired early", number);
  } else if (is_retryable(reply)) {
    publications_.on_refusal(number, *reply);
  } else {
    bed_.verdict().violate("interface", "call {}: {}", number, describe(reply));
  }
}

void Callers::read(std::int64_t account, NodeId via) {
  bed_.send(via, read_key(account), 6s, [this, account, asked = ledger_.now()](const Reply& reply) {
    log::debug("reading account {}: {}", account, describe(reply));
    if (is_retryable(reply)) return;
    const std::optional<Answer> answer = reply->status == 200 ? parse_rows(reply->body) : std::nullopt;
    if (!answer) return bed_.verdict().violate("interface", "reading account {}: {}", account, describe(reply));
    ++counts_["read.checked"];
    ledger_.check({.accounts = std::vector{account}}, asked, *answer);
  });
}

bool Callers::may_have_expired(CallNumber number) {
  return bed_.world().elapsed() - calls_[number].asked_at >= bed_.world().limits().result_retention;
}

void Callers::revisit(CallNumber number) {
  const Publications::Published* result = publications_.find(number);
  if (result == nullptr) return;
  const Call& call = calls_[number];
  const NodeId via = bed_.random().pick(bed_.nodes());
  const auto unless_expired = [this, number](auto check) {
    return [this, number, check](const Reply& reply) {
      const bool gone = reply && (reply->status == 410 || (reply->status == 404 && !calls_[number].keyed));
      if (!is_retryable(reply) && !(gone && may_have_expired(number))) check(reply);
    };
  };
  if (call.keyed && bed_.random().chance(0.6)) return persist(number, 2);
  if (call.keyed && bed_.random().chance(0.4)) {
    const Question other{call.question.accounts, call.question.k + 1};
    return bed_.send(via, request_for(number, other, kDeadline), 2s, unless_expired([this, number](const Reply& reply) {
                       ++counts_["call.key_misused"];
                       if (reply->status == 422) return;
                       bed_.verdict().violate("P3", "another request under key {}: {}", number, describe(reply));
                     }));
  }
  if (call.wants_receipt) {
    return bed_.send(via, get(fmt::format("/v1/calls/{}/receipt", result->id)), 2s,
                     unless_expired([this, number](const Reply& reply) { check_receipt(number, reply); }));
  }
  bed_.send(via, get("/v1/calls/" + result->id), 2s, unless_expired([this, number](const Reply& reply) {
              if (reply->status == 200) return judge(number, reply);
              bed_.verdict().violate("P3", "reading call {} by its id: {}", number, describe(reply));
            }));
}

void Callers::check_receipt(CallNumber number, const Reply& reply) {
  const auto receipt = reply->status == 200 ? parse_receipt(reply->body) : std::nullopt;
  if (!receipt) return bed_.verdict().violate("P3", "the receipt of call {}: {}", number, describe(reply));
  ++counts_["call.receipt_checked"];
  std::set<PartitionId> covered;
  for (const PartitionReceipt& part : *receipt) {
    if (!covered.insert(part.id).second || bed_.leader_in(group_of(part.id), part.epoch) != part.node) {
      bed_.verdict().violate("P4", "the receipt of call {} is wrong for partition {}: {}", number, part.id,
                             reply->body);
    }
  }
  if (!calls_[number].question.accounts && covered.size() != bed_.shape().partitions) {
    bed_.verdict().violate("P4", "the receipt of call {} lacks a partition: {}", number, reply->body);
  }
}

}  // namespace th::sim
