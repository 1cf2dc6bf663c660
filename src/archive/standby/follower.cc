#include "archive/standby/follower.h"

#include "archive/image.h"
#include "base/check.h"
#include "base/log.h"
#include "catalog/standby.h"
#include "results/restore.h"

namespace th::archive {
namespace {

using Stage = Standby::Stage;

constexpr Duration kPollGap = 250ms;
// A successor reads this much of the archive again. Each note is a version of the catalog, which every node stores.
constexpr Duration kLongestUnnoted = 15s;
constexpr Duration kFenceTimeout = 2s;

Bytes last_step_of(GroupId group, const std::vector<PutTable>& tables) {
  Bytes last;
  StepSink keep = [&](Bytes body) {
    last = std::move(body);
    return Result<>();
  };
  TH_CHECK(kind_of(group) == GroupKind::partition ? cut_ending(tables, keep) : results::cut_ending(keep));
  return last;
}

}  // namespace

Follower::Follower(Context context, Deployer& deployer, Result<Place> place, Fn<void(std::int64_t)> on_cut)
    : context_(context),
      deployer_(deployer),
      connection_(std::make_shared<Connection>(context.env, place ? *std::move(place) : Place(place.error()))),
      sender_(context, connection_),
      on_cut_(std::move(on_cut)),
      term_(context.replicas.hint(kCatalogGroup).term),
      turn_(stored().turn),
      position_{.fill = stored().fill, .cursor = stored().cursor},
      stored_at_(context.env.loop.now()),
      has_all_(stored().has_all) {
  if (stored().stage >= Stage::catching_up) {
    Result<Catalog> primary = primary_catalog(stored());
    if (!primary) connection_->end(primary.error());
    stored_primary_ = position_.primary = std::make_shared<const Catalog>(std::move(primary).value_or(Catalog()));
  }
  is_ending_ = stored().stage == Stage::ending;
  is_ending_ ? open_groups() : probe([this] { resume(); });
}

// A step that applies at no count.
void Follower::probe(Task then) {
  sender_.send(for_all_groups(*context_.cluster.catalog(), [](GroupId group) { return leap(group, 1, 0, 1); }),
               [this, then = std::move(then)](StepSender::Counts counts) mutable {
                 if (is_ending_) return;
                 is_changing_ = false;
                 position_.counts = std::move(counts);
                 then();
               });
}

void Follower::resume() {
  const bool is_filled = std::ranges::all_of(position_.counts, [this](const auto& one) {
    return step_count::fill_of(one.second) == position_.fill && !step_count::is_filling(one.second);
  });
  stored().stage >= Stage::catching_up&& is_filled ? read() : choose_base();
}

// A fill that was cut short goes on, unless the archive has lost its base.
void Follower::choose_base() {
  connection_->run([label = stored().label](ObjectStore& store) { return read_followed_head(store, label); },
                   [this](const Head& head) {
                     const auto begun = std::ranges::find(head.spans, position_.cursor.base, &Span::base);
                     if (stored().stage == Stage::filling && begun != head.spans.end() && !begun->has_lost)
                       return fill(*begun);
                     if (const std::optional<Span> span = later_span(head, Epoch())) return fill(*span);
                     connection_->end({Code::unavailable, "no_base", "the archive has no whole base"});
                   });
}

void Follower::fill(const Span& span) {
  if (is_ending_) return;
  const bool goes_on = stored().stage == Stage::filling && span.base == position_.cursor.base;
  for (const auto& [group, count] : position_.counts)
    position_.fill = std::max(position_.fill, step_count::fill_of(count));
  if (!goes_on) ++position_.fill;
  using Found = std::tuple<Base, Catalog, Epoch>;
  const auto read_base = [span, label = stored().label, level = context_.env.level.load(),
                          groups = position_.counts.size() + 1](ObjectStore& store) -> Result<Found> {
    const Head head = TH_TRY(read_followed_head(store, label));
    Base base = TH_TRY(archive::read<Base>(store, name_in(kBases, span.base)));
    if (base.groups.size() != groups) return fail(Code::corrupt, "bad_base", "its base has other groups");
    Catalog primary = TH_TRY(read_catalog(store, name_in(kBlocks, span.era), base.groups));
    TH_TRY(check_level_of(primary, level));
    return Found(std::move(base), std::move(primary), writer_of(head, span.first_segment));
  };
  connection_->run(read_base, [this, span](Found found) {
    if (is_ending_) return;
    auto& [base, primary, writer] = found;
    log::info("the standby is being filled from base {}", span.base);
    position_.cursor = {.base = span.base,
                        .opens_at = span.from_segment,
                        .segment = span.first_segment,
                        .writer = writer,
                        .catalog_index = base.groups[kCatalogGroup.value].index,
                        .newest_term = position_.cursor.newest_term};
    position_.primary = std::make_shared<const Catalog>(std::move(primary));
    auto filled = [this](Term newest) {
      position_.cursor.newest_term = std::max(position_.cursor.newest_term, newest);
      advance(Stage::catching_up, [this] { probe([this] { resume(); }); });
    };
    advance(Stage::filling, [this, era = span.era, base = std::move(base), filled]() mutable {
      fill_ =
          std::make_unique<Fill>(connection_, sender_, position_.fill, era, std::move(base), position_.counts, filled);
    });
  });
}

// The fence shows that no successor had begun when the head was read. So a successor finds at least as much, and no
// step of this leader can take a group beyond the cut at which that promotes the standby.
void Follower::read() {
  if (is_ending_) return;
  const Instant read_at = context_.env.loop.now();
  const auto work = [label = stored().label, from = position_, level = context_.env.level.load(),
                     awaits_end = stored().stage == Stage::asked](ObjectStore& store) {
    return read_cut(store, label, from, level, awaits_end);
  };
  connection_->run(work, [this, read_at](Cut found) {
    auto go_on = [this, read_at, cut = std::make_shared<Cut>(std::move(found))](const std::vector<Fenced>& fenced) {
      if (!fenced[0].passed || fenced[0].hint.term != term_)
        return connection_->end({Code::unavailable, "no_leader", "the catalog has no leader"});
      if (is_ending_ || is_outdated()) return;
      if (cut->new_base) return fill(*cut->new_base);
      compile(cut->reached.primary, [this, cut, read_at] { apply(cut, 0, read_at); });
    };
    context_.replicas.fence({kCatalogGroup}, kFenceTimeout, connection_->guard(std::move(go_on)));
  });
}

void Follower::compile(std::shared_ptr<const Catalog> primary, Task then) {
  for (const auto& [name, service] : primary->services) {
    for (const ServiceVersion& version : service.versions) {
      if (stored().natives.contains(version.artifact)) continue;
      auto deploy = [this, primary, &name, &version, then = std::move(then)](Bytes wasm) mutable {
        if (is_ending_) return;
        is_changing_ = true;
        auto compiled = [this, primary, &name, then = std::move(then)](const Result<ServiceVersion>& made) mutable {
          is_changing_ = false;
          heard_at_ = context_.env.loop.now();
          if (made) return compile(std::move(primary), std::move(then));
          connection_->end(
              {made.error().code, made.error().reason, fmt::format("service {}: {}", name, made.error().detail)});
        };
        deployer_.deploy({.service = name, .wasm = std::move(wasm), .restored = RestoreVersion{"", name, version}},
                         connection_->guard(std::move(compiled)));
      };
      return connection_->run([version](ObjectStore& store) { return read_module(store, version); }, std::move(deploy));
    }
  }
  then();
}

void Follower::apply(const std::shared_ptr<Cut>& cut, std::size_t round, Instant read_at) {
  if (is_ending_) return;
  is_changing_ = true;
  if (round == cut->rounds.size()) return end_cut(*cut, read_at);
  sender_.send(cut->rounds[round], [this, cut, round, read_at](const StepSender::Counts& counts) {
    // A predecessor's late step may have come between.
    const auto has_landed = [&](const GroupStep& one) { return counts.at(one.group) == one.step.leap->to; };
    if (std::ranges::all_of(cut->rounds[round], has_landed)) return apply(cut, round + 1, read_at);
    probe([this] { resume(); });
  });
}

void Follower::end_cut(const Cut& cut, Instant read_at) {
  const Instant now = context_.env.loop.now();
  const Epoch before = std::exchange(written_, cut.written);
  if ((before && before != cut.written) || !cut.rounds.empty()) heard_at_ = now;
  position_ = cut.reached;
  const bool is_whole = position_.is_at_point && position_.cursor.segment >= position_.cursor.opens_at;
  auto go_on = [this, is_whole, read_at, is_latest = cut.is_latest, is_the_end = cut.is_the_end] {
    is_changing_ = false;
    has_all_ = is_the_end;
    if (is_whole) on_cut_(position_.cursor.time_us);
    if (is_latest) current_at_ = read_at;
    context_.env.loop.start_timer(is_latest ? kPollGap : 0us, connection_->guard([this] { read(); }));
  };
  const bool has_news = position_.primary != stored_primary_ || stored().stage < Stage::following ||
                        position_.cursor.newest_term != stored().cursor.newest_term ||
                        (now - stored_at_ >= kLongestUnnoted && position_.cursor.time_us != stored().cursor.time_us);
  is_whole&& has_news ? advance(Stage::following, go_on) : go_on();
}

void Follower::advance(Stage stage, Task then) {
  AdvanceStandby change{turn_++, stage, position_.fill, position_.cursor, {}, has_all_};
  if (std::exchange(stored_primary_, position_.primary) != position_.primary)
    change.primary_catalog = encode(*position_.primary);
  stored_at_ = context_.env.loop.now();
  is_changing_ = true;
  context_.cluster.change(std::move(change),
                          connection_->guard([this, then = std::move(then)](const Result<Unheard>& changed) mutable {
                            is_changing_ = is_ending_;
                            changed ? then() : connection_->end(changed.error());
                          }));
}

void Follower::promote() {
  if (std::exchange(is_ending_, true)) return;
  // Without the rest of its cut, a catalog may name a table whose rows have not all come.
  if (!position_.is_at_point) position_.primary = stored_primary_;
  position_.fill = stored().fill;
  position_.cursor.time_us = context_.cluster.standby_time_us();
  advance(Stage::ending, [this] { open_groups(); });
}

void Follower::open_groups() {
  const std::vector<PutTable> tables = tables_of(*position_.primary);
  const auto last_step = [&](GroupId group) {
    return leap(group, step_count::following(position_.fill, {}), step_count::filling(position_.fill + 1, 0) - 1,
                step_count::kPromoted, last_step_of(group, tables));
  };
  sender_.send(for_all_groups(*context_.cluster.catalog(), last_step), [this](const StepSender::Counts& counts) {
    for (const auto& [group, count] : counts) {
      if (count == step_count::kPromoted) continue;
      return connection_->end({Code::conflict, "steps_differ", fmt::format("group {} has lost its state", group)});
    }
    advance(Stage::promoted, [] { log::info("the standby is now the primary"); });
  });
}

}  // namespace th::archive
