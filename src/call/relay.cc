#include "call/relay.h"

#include "base/check.h"
#include "base/metrics.h"
#include "call/relayed_tallies.h"

namespace th {
namespace {

constexpr std::size_t kWorthAWorkerBytes = 16_KiB;  // Less is merged sooner than it is handed over.

}  // namespace

// One order. Its timer keeps it alive while asks are out.
class Relay::Errand final : Waves::Asker, public std::enable_shared_from_this<Errand> {
 public:
  Errand(Relay& relay, ReplyBox& box, Order order)
      : relay_(relay),
        env_(relay.env_),
        box_(box),
        order_(std::move(order)),
        deadline_(env_.loop.now() + Duration(order_.time_left_us)),
        legs_(order_.legs.size()),
        open_legs_(legs_.size()),
        report_{.id = order_.id} {}

  void start() {
    ++relay_.open_orders_;
    if (!order_.legs_fit()) return reply(fail(Code::internal, "bad_order", "an order's legs do not fit its targets"));
    timer_ = env_.loop.start_timer(Duration(order_.time_left_us), [self = shared_from_this()] { self->conclude(); });
    relay_.errands_[{box_.coordinator(), order_.id}] = this;
    relay_.waves_.hold_replies(box_.hold());
    for (std::uint32_t leg = 0; leg < legs_.size(); ++leg)
      legs_[leg].ask = relay_.waves_.order(order_.legs[leg].host, /*legs=*/0, *this, leg);
  }

  Instant deadline() const { return deadline_; }

  // With what the legs have given so far.
  void conclude() {
    const auto self = shared_from_this();
    env_.loop.cancel_timer(timer_);
    relay_.errands_.erase({box_.coordinator(), order_.id});
    for (const Asked& leg : legs_) {
      if (leg.ask) relay_.waves_.withdraw(leg.ask, deadline_);
    }
    Result<> outcome;
    std::size_t bytes = 0;
    report_.covered.reserve(order_.targets.partitions.size());
    partials_.reserve(legs_.size());
    for (std::uint32_t leg = 0; leg < legs_.size(); ++leg) {
      const Report& report = legs_[leg].report;
      report_.declined.insert(report_.declined.end(), report.declined.begin(), report.declined.end());
      if (report.ends_call()) {
        report_.covered = report.covered;  // An error, too, counts only from a current leader.
        outcome = std::unexpected(report.partial.error());
        break;
      }
      if (!report.partial || report.covered.empty()) continue;
      report_.count_in(report);
      bytes += report.partial->size();
      partials_.emplace_back(*report.partial);
      sources_.push_back({order_.legs[leg].host, report.kept});
    }
    if (!outcome) return reply(std::unexpected(std::move(outcome).error()));
    if (partials_.empty()) return reply(Bytes());
    if (bytes < kWorthAWorkerBytes) return reply(merge());
    offload(
        env_, Pool::request, [self] { return self->merge(); },
        [self](Result<Bytes> merged) { self->reply(std::move(merged)); });
  }

 private:
  struct Asked {
    AskId ask;  // While it is out.
    Report report;
  };

  Order order_of(std::uint32_t leg) override {
    Targets targets = order_.targets.select(std::views::iota(leg_begin(order_.legs, leg), order_.legs[leg].end));
    Order part{{}, order_.time_left_us, order_.sources, order_.job, std::move(targets), {}, order_.witnessed};
    part.priority = order_.priority;
    part.pin = order_.pin;
    report_.relayed_bytes += part.size_bytes();
    return part;
  }

  void on_report(std::uint32_t tag, std::shared_ptr<Report> report) override {
    report_.last_host = order_.legs[tag].host;
    legs_[tag] = {{}, std::move(*report)};
    if (--open_legs_ == 0 || legs_[tag].report.ends_call()) conclude();
  }

  // One partition speaks for its host.
  GroupId first_group(std::uint32_t leg) const {
    return group_of(order_.targets.partitions[leg_begin(order_.legs, leg)]);
  }

  // New leaders tell only the coordinators, and those who have asked.
  void on_silence(std::uint32_t tag) override { relay_.waves_.router().doubt(first_group(tag)); }

  bool has_moved(std::uint32_t tag) const override {
    const LeaderHint hint = relay_.waves_.router().hint(first_group(tag));
    return hint.term && hint.leader != order_.legs[tag].host;
  }

  void on_lost(std::uint32_t tag) override {
    TH_PROBE("relay.leg_lost");
    legs_[tag].ask = {};
    if (--open_legs_ == 0) conclude();
  }

  Result<Bytes> merge() {
    const Job job = TH_TRY(decode<Job>(order_.job));
    return merger_.emplace(job.budget).start(partials_, order_.sources, job.forecast);
  }

  void reply(Result<Bytes> merged) {
    report_.partial = [&]() -> Result<Bytes> {
      if (merged && merger_ && merger_->holds_back()) {
        auto holding = hold_relayed_tallies(env_, relay_.waves_, *std::move(merger_), sources_, deadline_);
        holding.is_relayed = true;
        if (KeptStore::is_large(env_.limits, holding.size_bytes))
          holding.origin = {checksum(order_.job), order_.targets.partitions};
        report_.kept = TH_TRY(relay_.kept_.keep(std::move(holding), box_.coordinator(), deadline_));
      }
      return std::move(merged);
    }();
    for (std::size_t leg = 0; leg < legs_.size() && !report_.kept; ++leg) {
      if (const KeptId kept = legs_[leg].report.kept) relay_.waves_.release_in_passing({order_.legs[leg].host, kept});
    }
    --relay_.open_orders_;
    box_.add(std::move(report_), deadline_);
  }

  Relay& relay_;
  Env& env_;
  ReplyBox& box_;
  const Order order_;
  const Instant deadline_;
  Loop::TimerId timer_ = 0;
  std::vector<Asked> legs_;
  std::size_t open_legs_;

  // Of the legs that gave a partial.
  Report report_;
  std::vector<std::string_view> partials_;
  std::vector<KeptSource> sources_;
  std::optional<Merger> merger_;
};

Relay::Relay(Env& env, Waves& waves, ShardHost& host)
    : env_(env),
      waves_(waves),
      kept_(host.kept()),
      orders_(env.metrics.counter("relay_orders_total", "Orders passed on to other hosts for a coordinator")) {
  host.set_forwarder(*this);
  waves.on_testimony([&host](Testimony testimony) { host.box(testimony.coordinator).add(std::move(testimony)); });
}

void Relay::forward(Order order, ReplyBox& box) {
  orders_.Increment();
  std::make_shared<Errand>(*this, box, std::move(order))->start();
}

void Relay::withdraw(NodeId coordinator, AskId order) {
  if (const auto found = errands_.find({coordinator, order}); found != errands_.end()) found->second->conclude();
}

void Relay::withdraw_all(NodeId coordinator, Instant beyond) {
  std::vector<AskId> orders;
  for (const auto& [name, errand] : errands_) {
    if (name.first == coordinator && errand->deadline() > beyond) orders.push_back(name.second);
  }
  std::ranges::sort(orders);
  for (const AskId order : orders) withdraw(coordinator, order);
}

void Relay::forward(const Poll& poll, ReplyBox& box) {
  waves_.hold_replies(box.hold());
  for (const NodeId host : poll.hosts) waves_.poll(host, {poll.coordinator, poll.id});
}

}  // namespace th
