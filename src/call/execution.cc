#include "call/execution.h"

#include "base/check.h"
#include "base/contains.h"
#include "base/log.h"
#include "catalog/restore.h"
#include "catalog/staging.h"
#include "catalog/standby.h"
#include "deploy/guest_level.h"
#include "partial/focus.h"
#include "partial/tallies.h"
#include "pgwire/answer.h"
#include "query/round.h"

namespace th {
namespace {

constexpr std::size_t kPublicationBytes = 192;  // Beside the body: three hashes, the id and the content type.
constexpr Duration kSwapPollGap = 5ms;
constexpr std::uint64_t kStagesForAPlan = 4;  // A query has one for each table of each SELECT.
// A query needs more than Scheduler::kLongTask for a larger partial, so a first try would be wasted.
constexpr std::size_t kMostQuickGroupsBytes = 2_MiB;

// A query cannot declare its caps. It may take seconds, so these two are at their ceilings.
constexpr abi::Budget kAskedByQueries{.rows = UINT64_MAX, .cpu_ms = UINT64_MAX};

abi::Response in_the_place_of_rows() {
  return {410, "application/problem+json",
          R"({"code":"expired","reason":"rows_not_stored","retryable":false,)"
          R"("detail":"the rows of a query are stored only under an Idempotency-Key"})"};
}

std::unexpected<Error> not_stored(const Error& cause) {
  return fail(Code::unavailable, cause.reason, "the result could not be stored: {}", cause.detail);
}

// A catalog that has gone back to before a swap or a drop lists a table that the partitions have dropped.
Error with_advice_after_a_rescue(Error missing, const Catalog& catalog, const std::vector<std::string>& tables) {
  for (const std::string& name : tables) {
    const TableInfo* table = catalog.find_table(name);
    if (table == nullptr || !catalog.is_closed_to_sources(*table)) continue;
    missing.detail += fmt::format(
        "; if a rescue has forgotten that {0} was replaced, fill it with `tallyhost load {0} --replace` or its "
        "follower's --copy-again",
        name);
  }
  return missing;
}

}  // namespace

Execution::Execution(CallParts& parts, Setup setup, Fn<void(CallOutcome, Unstored)> done)
    : parts_(parts), env_(parts.env), setup_(std::move(setup)), done_(std::move(done)), lap_start_(env_.loop.now()) {
  outcome_.id = setup_.id;
  setup_.call.request.request.accepted_us = env_.loop.wall_us();
}

void Execution::start() {
  deadline_timer_ = env_.loop.start_timer(allowance().time_left, guarded([this] { on_deadline(); }));
  if (parts_.cluster.catalog()->version >= setup_.floor.catalog_version) return resolve(false);
  TH_PROBE("coordinator_below_floor");
  parts_.cluster.catch_up(setup_.floor.catalog_version, allowance().time_left, guarded([this](Result<> caught_up) {
                            caught_up ? resolve(false) : refuse(std::move(caught_up).error());
                          }));
}

void Execution::resolve(bool catalog_is_fresh) {
  scope_.catalog = parts_.cluster.catalog();
  trusts_catalog_ = catalog_is_fresh;
  if (const Result<> whole = check_whole(*scope_.catalog); !whole) return refuse(whole.error());
  if (const Result<> fit = check_role(); !fit) {
    if (catalog_is_fresh || fit.error().retryable()) return finish(std::unexpected(fit.error()));
    return resolve_afresh();
  }
  if (setup_.id.term <= scope_.catalog->restored_term) {
    return refuse({Code::unavailable, "restoring", "the call arrived before the restore had finished"});
  }
  const std::string& name = setup_.call.request.service;
  if (name == query::kService) return begin(std::string(query::kRoute), 0, kAskedByQueries);
  const auto service = scope_.catalog->services.find(name);
  const bool unknown = service == scope_.catalog->services.end();
  // During a switch, another coordinator may have run the next version already.
  if (!catalog_is_fresh && (unknown || scope_.catalog->is_switching(name))) return resolve_afresh();
  if (unknown) return refuse({Code::not_found, "unknown_service", "there is no service named " + name});
  if (contains(scope_.catalog->disputed_services, name))
    return refuse({Code::unavailable, "disputed", "the service must be deployed again; see tallyhost status"});
  scope_.version = &service->second.versions.back();
  if (auto program = parts_.artifacts.find(scope_.version->native)) return match(std::move(program));
  parts_.artifacts.load(scope_.version->native, NodeId{},
                        guarded([this](Result<std::shared_ptr<const Program>> program) {
                          if (program) return match(*std::move(program));
                          refuse({Code::unavailable, "artifact", program.error().detail});
                        }));
}

void Execution::resolve_afresh() {
  parts_.cluster.refresh(allowance().time_left, guarded([this](Result<> refreshed) {
                           refreshed ? resolve(true) : refuse(std::move(refreshed).error());
                         }));
}

bool Execution::is_unchecked_query() const {
  if (!scope_.is_query || trusts_catalog_) return false;
  const auto is_visited = [this](const std::string& table) { return contains(visited_tables_, table); };
  return !plan_.round || plan_.round->reads_catalog() || !std::ranges::all_of(scope_.version->tables, is_visited);
}

void Execution::confirm_tables(Task then) {
  doing_ = "confirming its catalog";
  auto refreshed = guarded([this, then = std::move(then)](Result<> fresh) mutable {
    if (!fresh) return refuse(std::move(fresh).error());
    trusts_catalog_ = true;
    const auto is_same = [](const auto& left, const auto& right) {
      return left.second.id == right.second.id && left.second.version == right.second.version;
    };
    const Catalog& now = *parts_.cluster.catalog();
    if (&now == scope_.catalog.get() || std::ranges::equal(now.tables, scope_.catalog->tables, is_same)) return then();
    start_over(/*catalog_is_fresh=*/true);
  });
  parts_.cluster.refresh(allowance().time_left, std::move(refreshed));
}

// Only a primary may publish a key's result.
Result<> Execution::check_role() {
  const Catalog& catalog = *scope_.catalog;
  outcome_.as_of_us.set(env_.level, 0);
  if (!catalog.is_standby() || setup_.call.key) return check_primary(catalog);
  outcome_.as_of_us.set(env_.level, parts_.cluster.standby_time_us());
  return check_readable(catalog, *outcome_.as_of_us, env_.loop.wall_us());
}

void Execution::match(std::shared_ptr<const Program> program) {
  const CallRequest& call = setup_.call.request;
  scope_.program = std::move(program);
  const auto number = match_route(scope_.program->manifest(), call.request.method, call.request.path);
  if (!number) return refuse(number.error());
  const abi::Route& route = scope_.program->manifest().routes[*number];
  begin(route.method + ' ' + route.path, *number, route.budget);
}

void Execution::begin(std::string route, std::uint32_t number, const abi::Budget& asked) {
  const CallRequest& call = setup_.call.request;
  outcome_.route = std::move(route);
  scope_.route = number;
  scope_.flow = flow_of(call.principal, call.service, number);
  scope_.budget = grant_budget(asked, env_.limits);
  scope_.is_query = call.service == query::kService;
  scope_.wants_receipt = call.wants_receipt;
  scope_.priority = setup_.call.priority;
  if (scope_.is_query) query_scope_ = scope_;
  run_handler();
}

// The look-up needs no fence if it misses: the functions run again, and publication finds any result.
void Execution::run_handler() {
  doing_ = "running the handler";
  auto work = [this, results = store()](const Allowance& allowed) {
    Handled handled;
    if (allowed.time_left == Duration{}) {
      handled.next = fail(Code::deadline, "slow_coordinator", "the deadline passed before the handler could run");
      return handled;
    }
    if (setup_.call.key && results) handled.stored = results->find(*setup_.call.key, &handled.looked_at);
    if (handled.stored && !*handled.stored) {
      handled.next = scope_.is_query ? start_query(allowed, handled.names_tables) : bind(scope_, ask_handler(allowed));
    }
    return handled;
  };
  run_guest(parts_.guests.likely_place(scope_.flow, Scheduler::Place::back), std::move(work), [this](Handled handled) {
    outcome_.timing.handle_us = lap();
    if (!handled.stored || *handled.stored) return replay();
    key_free_at_ = handled.looked_at;
    if (!handled.names_tables) trusts_catalog_ = true;
    follow(std::move(handled.next));
  });
}

// An answer that is stored under a key is given again, whichever SDK made it.
Result<abi::Decision> Execution::ask_handler(const Allowance& allowed) const {
  TH_TRY(deploy::check_sdk(*scope_.program, scope_.catalog->level, Code::failed));
  return scope_.program->handle(scope_.route, setup_.call.request.request, allowed);
}

Result<Execution::Next> Execution::start_query(const Allowance& allowed, bool& names_tables) const {
  const abi::Request& request = setup_.call.request.request;
  const std::optional<pgwire::Inquiry> inquiry = TH_TRY(pgwire::inquiry_of(request));
  const query::Question question =
      inquiry ? pgwire::question_of(*inquiry, request) : TH_TRY(query::question_of(request));
  if (inquiry && inquiry->only_describes)
    return Unkept{
        pgwire::render(TH_TRY(query::describe(question, scope_.catalog)), question.now_us, scope_.catalog->level),
        /*has_id=*/false};
  query::Step step = TH_TRY(query::Round::start(question, scope_.catalog, allowed));
  if (const auto* const answer = std::get_if<query::Answer>(&step)) names_tables = answer->names_tables;
  return bind_step(std::move(step), allowed);
}

Result<Execution::Next> Execution::bind_step(query::Step step, const Allowance& allowed) const {
  if (const auto* const answer = std::get_if<query::Answer>(&step)) {
    const std::optional<pgwire::Inquiry> inquiry = TH_TRY(pgwire::inquiry_of(setup_.call.request.request));
    if (inquiry) return Unkept{TH_TRY(pgwire::render(*answer, *inquiry, allowed)), /*has_id=*/false};
    abi::Response response{200, "application/json", TH_TRY(query::to_json(*answer, allowed))};
    return answer->lists_rows && !setup_.call.key ? Next(Unkept{std::move(response)}) : Next(std::move(response));
  }
  auto& round = std::get<std::shared_ptr<const query::Round>>(step);
  CallScope scope = query_scope_;
  scope.version = &round->version();
  scope.program = round->program();
  Next next = TH_TRY(bind(scope, round->plan()));
  std::get<BoundPlan>(next).round = std::move(round);
  return next;
}

Result<Execution::Next> Execution::run_reducer(std::uint32_t stage, const query::Round* round,
                                               const abi::Reduction& input, const Allowance& allowed) const {
  if (round == nullptr) return bind(scope_, scope_.program->reduce(stage, input, allowed));
  return bind_step(TH_TRY(round->resume(input.partial, allowed)), allowed);
}

// A leader that is new or deposed may still have a result that was erased or has expired.
void Execution::replay() {
  doing_ = "checking for an earlier result";
  parts_.replicas.fence({setup_.id.group}, env_.limits.fence_patience, guarded([this](std::vector<Fenced> fenced) {
                          const Error again{Code::unavailable, kSuperseded, "the call's result group has changed"};
                          auto results = fenced[0].passed ? store() : nullptr;
                          results ? look_up(std::move(results), again) : finish(std::unexpected(again));
                        }));
}

void Execution::look_up(std::shared_ptr<const ResultStore> results, Error if_none) {
  offload(
      env_, Pool::request, [results = std::move(results), key = *setup_.call.key] { return results->find(key); },
      guarded([this, if_none = std::move(if_none)](PublishOutcome stored) {
        if (!settle_from_store(std::move(stored))) finish(std::unexpected(if_none));
      }));
}

void Execution::run_guest(Scheduler::Place place, Fn<Handled(const Allowance&)> work, Fn<void(Handled)> then) {
  const bool dear = place == Scheduler::Place::dear;
  auto ran = guarded([this, place, dear, then = std::move(then)](auto same_work, Handled handled) mutable {
    if (!dear && !handled.next && deserves_more(handled.next.error())) {
      parts_.guests.note_stopped(scope_.flow, place);
      return run_guest(Scheduler::Place::dear, std::move(same_work), std::move(then));
    }
    const auto took_us = static_cast<std::uint32_t>(handled.took.count());
    outcome_.timing.work_us += took_us;
    outcome_.timing.cpu_us.set(env_.level, *outcome_.timing.cpu_us + took_us);
    then(std::move(handled));
  });
  parts_.guests.submit(scope_.flow, {}, place, [this, dear, work = std::move(work), ran = std::move(ran)]() mutable {
    Loop& loop = env_.loop;
    const Instant start = loop.now();
    Handled handled = has_ended_ ? Handled() : work(dear ? allowance() : allowance().cut_to(Scheduler::kLongTask));
    handled.took = loop.now() - start;
    loop.post([work = std::move(work), handled = std::move(handled), ran = std::move(ran)]() mutable {
      ran(std::move(work), std::move(handled));
    });
  });
}

Allowance Execution::allowance() const {
  return {.budget = scope_.budget,
          .time_left = std::max(setup_.deadline - env_.loop.now(), Duration{}),
          .withdrawn = &has_ended_};
}

Result<Execution::Next> Execution::bind(const CallScope& scope, Result<abi::Decision> decided) const {
  abi::Decision decision = TH_TRY(std::move(decided));
  if (auto* response = std::get_if<abi::Response>(&decision)) return std::move(*response);
  const bool is_ranked = !std::get<abi::Plan>(decision).ranks.empty();
  BoundPlan plan = TH_TRY(bind_plan(scope, std::get<abi::Plan>(std::move(decision)), env_.limits));
  if (is_ranked) find_topics(scope, plan);
  return plan;
}

void Execution::follow(Result<Next> next) {
  if (!next) return refuse(std::move(next).error());
  if (!std::holds_alternative<BoundPlan>(*next) && is_unchecked_query())
    return confirm_tables([this, next = std::move(next)]() mutable { follow(std::move(next)); });
  if (auto* response = std::get_if<abi::Response>(&*next)) return answer(std::move(*response));
  if (auto* rows = std::get_if<Unkept>(&*next)) {
    if (Result<> room = body_lease_.adopt(rows->response.body.size()); !room) return refuse(std::move(room).error());
    unkept_ = std::move(rows->response);
    if (rows->has_id) return answer(in_the_place_of_rows());
    doing_ = "confirming that it still leads its result group";
    return confirm([this](const auto& /*results*/) {
      finish(StoredResult{setup_.id, setup_.call.request.principal, artifact()});
    });
  }
  const std::uint64_t most_plans = env_.limits.plans_per_call * (scope_.is_query ? kStagesForAPlan : 1);
  if (++plans_ > most_plans) return refuse({Code::budget, "plans", fmt::format("a call may run {} plans", most_plans)});
  plan_ = std::get<BoundPlan>(*std::move(next));
  if (plan_.round) {
    scope_.version = &plan_.round->version();
    scope_.program = plan_.round->program();
  }
  if (!pin_plan()) return start_over(/*catalog_is_fresh=*/false);
  scope_.budget = plan_budget(scope_, plan_.stage, env_.limits);
  set_forecast(plan_, parts_.forecasts.find(scope_, plan_));
  is_guess_ = true;
  replies_ = Scatter::Replies::usual;
  await_swaps();
}

bool Execution::pin_plan() {
  if (scope_.catalog->level < kPinningLevel) return true;
  const bool is_last = plan_.round && plan_.round->is_last();
  if (!plan_.round && plans_ > 1) {
    parts_.routes_with_rounds.note_rounds(scope_);
    if (!pinning_) return false;
  }
  if (!pinning_ && (plan_.round ? !is_last : parts_.routes_with_rounds.has(scope_)))
    pinning_ = std::make_unique<Pinning>(parts_.waves, PinId(env_.loop.random() | 1), scope_.catalog->partitions);
  if (pinning_) pinning_->begin_plan(is_last);
  return true;
}

Result<bool> Execution::has_read_pinned_versions() {
  if (!pinning_) return true;
  for (const Scatter::Part& part : scatter_->parts()) {
    if (part.report && !TH_TRY(pinning_->take(*part.report))) return false;
  }
  pinning_->end_plan(scope_);
  return true;
}

void Execution::unpin() {
  gather_.reset();
  scatter_.reset();
  if (const auto pinning = std::move(pinning_)) pinning->release();
}

void Execution::start_over(bool catalog_is_fresh) {
  unpin();
  doing_ = "starting over";
  plans_ = 0;
  plan_ = {};
  visited_tables_.clear();
  receipt_.clear();
  reduced_.reset();
  scope_ = {};
  resolve(catalog_is_fresh);
}

// Otherwise a later call, at a node with an old catalog, could still see the rows that this one has seen replaced.
void Execution::await_swaps() {
  const Catalog& catalog = *parts_.cluster.catalog();
  const auto waits = [&](const std::string& table) { return is_swapping(catalog, table); };
  if (std::ranges::none_of(scope_.version->tables, waits)) {
    doing_ = nullptr;
    return scatter();
  }
  TH_PROBE("call_awaited_a_swap");
  doing_ = "waiting for every partition to drop a table's replaced rows";
  env_.loop.start_timer(kSwapPollGap, guarded([this] {
                          parts_.cluster.refresh(
                              allowance().time_left,
                              guarded([this](const Result<>& /*the deadline tells*/) { await_swaps(); }));
                        }));
}

void Execution::scatter(Scatter::Grouping grouping) {
  gather_.reset();
  scatter_.reset();
  grouping_ = grouping;
  scatter_ = std::make_unique<Scatter>(
      env_, parts_.cluster.router(), parts_.waves, scope_, plan_, pinning_.get(), setup_.deadline, grouping, replies_,
      [this](Result<> full) { full ? gather() : on_plan_failed(std::move(full).error()); });
  if (!setup_.on_leaderless) return;
  scatter_->on_leaderless([this] {
    // Pins keep replaced rows in memory, and this wait may be long. If it misses them later, it starts over.
    if (pinning_) pinning_->release();
    setup_.on_leaderless();
  });
}

void Execution::gather() {
  if (!outcome_.timing.last_host) {
    outcome_.timing.last_host = scatter_->last_host();
    outcome_.timing.fan_out.set(env_.level, scatter_->timing());
  }
  outcome_.timing.scan_us += lap();
  gather_ =
      std::make_unique<Gather>(env_, parts_.waves, *scatter_, scope_.budget, plan_.forecast, is_guess_, setup_.deadline,
                               std::bind_front(&Execution::merge, this), [this](Result<Combiner::Finished> finished) {
                                 if (!finished) return on_plan_failed(std::move(finished).error());
                                 parts_.forecasts.remember(scope_, plan_, finished->forecast);
                                 parts_.forecasts.remember_guess(scope_, plan_, finished->guess);
                                 reduce(std::move(finished->partial));
                               });
}

// The size of the replies depends on the forecast, on the hosts' estimates, on retries and on who leads what. None of
// those may put a call over a cap for good, so the plan starts again without each in turn.
void Execution::on_plan_failed(Error error) {
  if (error.reason == "table_missing" || error.reason == kColumnsChanged)
    return start_over_if_swapped(std::move(error));
  if (gather_ && gather_->next_forecast()) {
    TH_PROBE("sketches_proved_no_top");
    outcome_.timing.merge_us += lap();
    outcome_.timing.network_bytes += scatter_->network_bytes();
    set_forecast(plan_, *gather_->next_forecast());
    is_guess_ = false;
    return scatter(grouping_);
  }
  if (!is_too_large(error) || (gather_ && gather_->can_never_fit())) return refuse(std::move(error));
  if (Bytes least = withdrawn(plan_.forecast); least != plan_.forecast) {
    TH_PROBE("forecast_withdrawn");
    set_forecast(plan_, std::move(least));
    return scatter(grouping_);
  }
  const bool replies_are_too_large = scatter_->failed_on_host() ? plan_.is_ranking || scatter_->failed_through_relay()
                                                                : !gather_ || !gather_->took_replies();
  if (replies_are_too_large && replies_ == Scatter::Replies::usual) {
    replies_ = Scatter::Replies::brief;
    return scatter(grouping_);
  }
  using enum Scatter::Grouping;
  if (grouping_ == stand_ins_apart) {
    if (scatter_->has_stand_ins() && !scatter_->failed_on_host()) return scatter(by_leader);
    grouping_ = by_leader;
  }
  if (scatter_->failed_on_host()) {
    if (grouping_ == by_leader && scatter_->has_stand_ins()) {
      TH_PROBE("plan_grouped_as_planned");
      return scatter(as_planned);
    }
    if (grouping_ < in_small_shares && scatter_->has_large_shares()) {
      TH_PROBE("plan_grouped_in_small_shares");
      return scatter(in_small_shares);
    }
    return plan_.is_ranking && grouping_ != as_on_more_hosts ? scatter(as_on_more_hosts) : refuse(std::move(error));
  }
  if (scatter_->asked_again()) {
    TH_PROBE("plan_started_again_whole");
    return scatter(grouping_);
  }
  const bool may_fit = grouping_ != by_leader ||
                       (scatter_->is_disturbed() && scatter_->least_bytes_as_planned() <= scope_.budget.call_bytes);
  if (!may_fit || grouping_ == as_on_more_hosts || error.reason == "keys") return refuse(std::move(error));
  refuse({Code::unavailable, "no_leader", "while other nodes stand in for its leaders, " + error.detail});
}

void Execution::start_over_if_swapped(Error error) {
  doing_ = "looking for a table that has been replaced or altered";
  auto refreshed = guarded([this, error = std::move(error)](Result<> fresh) mutable {
    if (!fresh) return refuse(std::move(fresh).error());
    const auto is_swapped = [this](const std::string& name) {
      const TableInfo* then = scope_.catalog->find_table(name);
      const TableInfo* now = parts_.cluster.catalog()->find_table(name);
      if (then == nullptr || now == nullptr) return false;
      return then->id != now->id || then->version != now->version ||
             scope_.catalog->coming_table(name).version != parts_.cluster.catalog()->coming_table(name).version;
    };
    if (std::ranges::none_of(scope_.version->tables, is_swapped)) {
      const auto is_listed = [this](const std::string& name) {
        return parts_.cluster.catalog()->find_table(name) != nullptr;
      };
      // A standby's partitions take each cut before its catalog does, and so do all with the drop of a column.
      const bool is_behind = scope_.catalog->is_standby() || error.reason == kColumnsChanged;
      if (is_behind && std::ranges::all_of(scope_.version->tables, is_listed))
        return void(env_.loop.start_timer(4 * kSwapPollGap, guarded([this, error] { start_over_if_swapped(error); })));
      Result<> is_final;
      for (const std::string& name : scope_.version->tables) {
        if (is_listed(name)) is_final = parts_.cluster.await_recall(parts_.cluster.catalog()->find_table(name)->id);
      }
      if (!is_final && std::ranges::all_of(scope_.version->tables, is_listed)) return refuse(is_final.error());
      trusts_catalog_ = true;
      return refuse(with_advice_after_a_rescue(std::move(error), *parts_.cluster.catalog(), scope_.version->tables));
    }
    TH_PROBE("call_started_over_after_a_swap");
    start_over(/*catalog_is_fresh=*/true);
  });
  gather_.reset();
  scatter_.reset();
  parts_.cluster.refresh(allowance().time_left, std::move(refreshed));
}

// The merge that ends a plan goes on with the reducer, unless that is known to be dear. Passing through the loop in
// between would cost more than most reducers do.
void Execution::merge(Fn<Result<Combiner::Step>()> compute, Done<Combiner::Step> then) {
  using enum Scheduler::Place;
  if (parts_.guests.likely_place(scope_.flow, front) == dear)
    return offload(env_, Pool::request, std::move(compute), std::move(then));
  auto merged = guarded([this, then = std::move(then)](auto step, std::optional<Handled> reduced) mutable {
    reduced_ = std::move(reduced);
    then(std::move(step));
  });
  auto work = [this, stage = plan_.stage, round = plan_.round, input = abi::Reduction{plan_.state},
               compute = std::move(compute), merged = std::move(merged)]() mutable {
    Loop& loop = env_.loop;
    Result<Combiner::Step> step = has_ended_ ? std::unexpected(cancelled_call()) : compute();
    std::optional<Handled> reduced;
    auto* const finished = step ? std::get_if<Combiner::Finished>(&*step) : nullptr;
    if (finished != nullptr && (!round || finished->partial.size() <= kMostQuickGroupsBytes)) {
      const Instant start = loop.now();
      input.partial.swap(finished->partial);
      reduced = Handled{.next = run_reducer(stage, round.get(), input, allowance().cut_to(Scheduler::kLongTask))};
      input.partial.swap(finished->partial);
      reduced->took = loop.now() - start;
    }
    loop.post([step = std::move(step), reduced = std::move(reduced), merged = std::move(merged)]() mutable {
      merged(std::move(step), std::move(reduced));
    });
  };
  parts_.guests.submit(scope_.flow, {}, front, std::move(work));
}

void Execution::reduce(Bytes partial) {
  const Result<bool> is_pinned = has_read_pinned_versions();
  if (!is_pinned) return finish(std::unexpected(is_pinned.error()));
  if (!*is_pinned) {
    TH_PROBE("call_lost_its_pin");
    return start_over(/*catalog_is_fresh=*/false);
  }
  std::optional<Handled> reduced = std::exchange(reduced_, {});
  account_for_plan(reduced ? reduced->took : 0us);
  doing_ = "running the reducer";
  gather_.reset();
  scatter_->discard_replies();
  scatter_.reset();
  if (reduced && (reduced->next || !deserves_more(reduced->next.error()))) return follow(std::move(reduced->next));
  if (reduced) parts_.guests.note_stopped(scope_.flow, Scheduler::Place::front);
  auto work = [this, stage = plan_.stage, round = plan_.round,
               input = abi::Reduction{std::move(plan_.state), std::move(partial)}](const Allowance& allowed) {
    return Handled{.next = run_reducer(stage, round.get(), input, allowed)};
  };
  run_guest(Scheduler::Place::dear, std::move(work), [this](Handled again) {
    outcome_.timing.reduce_us += lap();
    follow(std::move(again.next));
  });
}

void Execution::account_for_plan(Duration reducing) {
  CallTiming& timing = outcome_.timing;
  const std::uint32_t both_us = lap();
  const std::uint32_t reduce_us = std::min(both_us, static_cast<std::uint32_t>(reducing.count()));
  const std::uint32_t merge_us = both_us - reduce_us;
  timing.reduce_us += reduce_us;
  timing.merge_us += merge_us;
  std::uint32_t worked_us = 0;
  if (plan_.round && !plan_.targets.partitions.empty()) {
    for (const abi::Input& input : scope_.program->manifest().stages[plan_.stage].inputs)
      visited_tables_.push_back(input.table);
  }
  timing.asked_all |= plan_.targets.partitions.size() == scope_.catalog->partitions;
  timing.network_bytes += scatter_->network_bytes() + gather_->network_bytes();
  for (const Scatter::Part& part : scatter_->parts()) {
    if (!part.report) continue;
    const Report& report = *part.report;
    timing.rows += report.rows;
    worked_us = std::max(worked_us, report.worked_us);
    timing.queue_us.set(env_.level, std::max(*timing.queue_us, *report.queue_us));
    if (report.slowest_us >= timing.slowest_partition_us) {
      timing.slowest_partition = report.slowest;
      timing.slowest_partition_us = report.slowest_us;
    }
    if (!scope_.wants_receipt) continue;
    for (std::size_t i = 0; i < std::min(report.details.size(), report.covered.size()); ++i) {
      const CoveredDetail& detail = report.details[i];
      receipt_.push_back({report.covered[i].partition, report.covered[i].epoch, detail.index, detail.host, detail.rows,
                          detail.run_us, plans_ - 1, detail.served, detail.read_rows});
    }
  }
  timing.work_us += worked_us + both_us;
  timing.cpu_us.set(env_.level, *timing.cpu_us + worked_us + reduce_us);
}

void Execution::answer(abi::Response response) {
  if (pinning_ && !scope_.is_query && plans_ == 1) parts_.routes_with_rounds.note_single_plan(scope_);
  if (*outcome_.as_of_us != 0) {
    if (!unkept_) unkept_ = std::move(response);
    return finish(StoredResult{setup_.id, setup_.call.request.principal, artifact()});
  }
  doing_ = "storing the result, which may yet be published";
  if (response.body.size() <= env_.limits.transfer_chunk_bytes) return publish(std::move(response), {});
  TH_PROBE("answer_in_pieces");
  if (Result<> room = body_lease_.adopt(response.body.size()); !room) return refuse(std::move(room).error());
  store_piece(std::move(response), {});
}

void Execution::store_piece(abi::Response response, Pieces stored) {
  if (stored.size_bytes == response.body.size()) {
    // Unmapping a large body takes milliseconds.
    env_.executor.post(Pool::request, [body = std::exchange(response.body, {})] {});
    return publish(std::move(response), stored);
  }
  Bytes bytes = response.body.substr(stored.size_bytes, env_.limits.transfer_chunk_bytes);
  const Pieces next{stored.count + 1, stored.size_bytes + bytes.size()};
  std::vector<Proposal> proposals;
  StorePiece piece{setup_.id, stored.count, std::move(bytes)};
  if (setup_.call.key) piece.key = setup_.call.key->key;
  proposals.push_back({setup_.id.group, encode(ResultCommand(std::move(piece)))});
  auto then = guarded([this, next, response = std::move(response)](std::vector<Result<Bytes>> outcomes) mutable {
    outcomes[0] ? store_piece(std::move(response), next) : finish(not_stored(outcomes[0].error()));
  });
  parts_.cluster.proposer().submit(std::move(proposals), allowance().time_left, std::move(then));
}

// A query without a table has run no function.
Digest Execution::artifact() const { return scope_.version != nullptr ? scope_.version->artifact : query::hash_of(""); }

void Execution::publish(abi::Response response, std::optional<Pieces> pieces) {
  const std::size_t body_bytes = response.body.size();
  StoredResult result{setup_.id, setup_.call.request.principal, artifact(), std::move(response)};
  result.pieces = pieces;
  if (!scope_.is_query) result.needs.set(env_.level, &NeededRights::service, setup_.call.request.service);
  if (scope_.is_query && scope_.version != nullptr)
    result.needs.set(env_.level, &NeededRights::tables, scope_.version->tables);
  if (scope_.wants_receipt) {
    std::ranges::sort(receipt_, {}, [](const PartitionReceipt& one) { return std::pair(one.round, one.id); });
    result.receipt = std::move(receipt_);
  }
  Publish publication{setup_.call.key, std::move(result)};
  if (!setup_.call.key) publication.forwarding = setup_.call.forwarding;
  if (parts_.replicas.hint(setup_.id.group).term != setup_.floor.known_in) {
    publication.catalog_version = scope_.catalog->version;
  } else if (setup_.call.key) {
    publication.key_free_at = key_free_at_;
  }
  ResultCommand command(std::move(publication));
  Bytes entry;
  entry.reserve(body_bytes + kPublicationBytes);
  abi::Writer(entry).put(command);
  parts_.replicas.propose(setup_.id.group, std::move(entry),
                          guarded([this, own = std::get<Publish>(std::move(command))](Result<Bytes> outcome) mutable {
                            outcome ? on_published(*outcome, std::move(own.result)) : hand_over(std::move(own));
                          }));
}

// If this node has stopped leading the group, the work is still good: its new leader takes the result.
void Execution::hand_over(Publish publication) {
  TH_PROBE("published_through_new_leader");
  publication.catalog_version = scope_.catalog->version;
  publication.key_free_at.reset();
  Bytes entry = encode(ResultCommand(publication));
  auto then = guarded([this, result = std::move(publication.result)](std::vector<Result<Bytes>> outcomes) mutable {
    if (outcomes[0]) return on_published(*outcomes[0], std::move(result));
    finish(not_stored(outcomes[0].error()));
  });
  parts_.cluster.proposer().submit({{setup_.id.group, std::move(entry)}}, allowance().time_left, std::move(then));
}

void Execution::on_published(const Bytes& outcome, StoredResult proposed) {
  outcome_.timing.publish_us = lap();
  auto stored = decode<PublishOutcome>(outcome);
  if (!stored) return finish(std::unexpected(std::move(stored).error()));
  if (!settle_from_store(*std::move(stored))) finish(std::move(proposed));
}

bool Execution::settle_from_store(PublishOutcome stored) {
  if (stored && !*stored) return false;
  if (stored) {
    finish(**std::move(stored));
  } else if (stored.error().code == Code::key_reused || stored.error().code == Code::expired ||
             stored.error().reason == kSuperseded) {
    finish(std::unexpected(std::move(stored).error()));
  } else if (stored.error().reason == "pieces_dropped") {
    // An erasure of another call took them. That spares a later attempt.
    finish(fail(Code::unavailable, kSuperseded, "{}", stored.error().detail));
  } else {
    finish(fail(Code::unavailable, "result_store", "{}", stored.error().detail));
  }
  return true;
}

void Execution::take_other_plan(const Error& error) {
  doing_ = "planning a query again";
  auto work = [this, round = plan_.round, error](const Allowance& allowed) {
    Result<query::Step> step = round->take_other_plan(error, allowed);
    return Handled{.next = step ? bind_step(*std::move(step), allowed) : std::unexpected(std::move(step).error())};
  };
  run_guest(Scheduler::Place::dear, std::move(work), [this](Handled handled) {
    outcome_.timing.scan_us += lap();
    follow(std::move(handled.next));
  });
  gather_.reset();
  scatter_.reset();
}

// A refusal that tells the caller not to retry must not hide a result that the unfenced look-up missed, nor come
// from a service that was replaced.
void Execution::refuse(Error error) {
  if (plan_.round && scatter_ && plan_.round->has_other_plan(error)) return take_other_plan(error);
  if (plan_.round && scatter_) error = plan_.round->with_advice(std::move(error));
  if (error.retryable()) return finish(std::unexpected(std::move(error)));
  const bool is_about_a_table = error.reason == "bad_plan" || error.reason == "table_missing";
  if (is_unchecked_query() || (is_about_a_table && !trusts_catalog_)) {
    gather_.reset();
    scatter_.reset();
    return confirm_tables([this, error = std::move(error)]() mutable { refuse(std::move(error)); });
  }
  doing_ = "checking for an earlier result";
  confirm([this, error = std::move(error)](std::shared_ptr<const ResultStore> results) {
    setup_.call.key ? look_up(std::move(results), error) : finish(std::unexpected(error));
  });
  gather_.reset();
  scatter_.reset();
}

void Execution::confirm(Fn<void(std::shared_ptr<const ResultStore>)> then) {
  auto on_fenced = guarded([this, then = std::move(then)](std::vector<Fenced> fenced) mutable {
    auto results = fenced[0].passed ? store() : nullptr;
    if (!results) return finish(fail(Code::unavailable, "no_leader", "the call's result group changed its leader"));
    if (fenced[0].hint.term != setup_.floor.known_in && scope_.catalog->version < results->catalog_floor()) {
      return finish(fail(Code::unavailable, kSuperseded, "a service or table changed during the call"));
    }
    then(std::move(results));
  });
  parts_.replicas.fence({setup_.id.group}, env_.limits.fence_patience, std::move(on_fenced));
}

void Execution::on_deadline() {
  if (doing_ != nullptr)
    return finish(fail(Code::deadline, "slow_coordinator", "the deadline passed while {}", doing_));
  finish(std::unexpected(scatter_->explain_wait()));
}

void Execution::finish(Result<StoredResult> result) {
  const auto self = shared_from_this();
  env_.loop.cancel_timer(deadline_timer_);
  has_ended_ = true;
  if (result) {
    outcome_.replayed = result->id != setup_.id;
    outcome_.id = result->id;
    result->receipt.reset();
    if (unkept_) result->response = *std::move(unkept_);
  } else if (result.error().code == Code::internal) {
    parts_.broken_assertions.Increment();
    log::error("a call of {} {} was refused: {}", setup_.call.request.service, outcome_.route, result.error().detail);
  }
  outcome_.result = std::move(result);
  unpin();
  std::exchange(done_, nullptr)(std::move(outcome_), unkept_ ? Unstored(std::move(body_lease_)) : std::nullopt);
}

std::shared_ptr<const ResultStore> Execution::store() const {
  return std::static_pointer_cast<const ResultStore>(parts_.replicas.machine(setup_.id.group));
}

std::uint32_t Execution::lap() {
  const Instant start = std::exchange(lap_start_, env_.loop.now());
  return static_cast<std::uint32_t>((lap_start_ - start).count());
}

}  // namespace th
