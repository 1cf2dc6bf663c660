#include "ingest/source_check.h"

#include <algorithm>
#include <cstring>

#include "base/codec.h"
#include "ingest/stored_rows.h"

namespace th {
namespace {

constexpr unsigned kAskedAtOnce = 8;
// This bounds a message. Each round scans only the rows with those numbers.
constexpr std::size_t kPlacesInARound = 524288;
// Beyond this, a partition is sent only the places at which it has rows.
constexpr std::size_t kPlacesSentToAll = 1024;
// This bounds an answer.
constexpr std::size_t kMostTraces = 262144;
// Between the looks for a row without a predecessor. Each is four times the last, so there are four looks in all.
constexpr Duration kFirstPause = 50ms;
constexpr Duration kLastPause = 800ms;

std::uint64_t as_count(const Value& value) { return static_cast<std::uint64_t>(std::get<std::int64_t>(value)); }

FindNumbered spanning(TableId table, std::uint64_t first_row, std::uint64_t last_row) {
  return {table, {}, static_cast<std::int64_t>(first_row), static_cast<std::int64_t>(last_row)};
}

std::vector<PlaceRun> runs_of(std::span<const Link> places) {
  std::vector<PlaceRun> runs;
  const auto add = [&runs](std::uint64_t digest) {
    const auto bytes = std::bit_cast<std::array<char, sizeof digest>>(digest);
    runs.back().digests.append(bytes.data(), bytes.size());
  };
  std::uint64_t next_row = 0;
  for (const Link& place : places) {
    if (place.row != std::exchange(next_row, place.row + 1)) {
      runs.push_back({place.row});
      add(place.digest_before);
    }
    add(place.digest);
  }
  return runs;
}

std::vector<Link> places_at(std::span<const Link> places, std::span<const std::uint64_t> numbers) {
  std::vector<Link> chosen;
  auto next = places.begin();
  for (const std::uint64_t number : numbers) {
    next = std::ranges::lower_bound(next, places.end(), number, {}, &Link::row);
    if (next != places.end() && next->row == number) chosen.push_back(*next);
  }
  return chosen;
}

// Gives the request to each partition in turn.
Fn<std::optional<FindNumbered>()> to_all(FindNumbered request, std::uint32_t partitions) {
  return [request = std::move(request), left = partitions]() mutable -> std::optional<FindNumbered> {
    if (left == 0) return std::nullopt;
    request.where = PartitionId(--left);
    return request;
  };
}

// The rows that come after no stored row, each by its first trace, which no update changes. Sorted.
std::vector<std::uint64_t> find_orphans(Numbered found) {
  std::ranges::sort(found.traces_left);
  const auto is_left = [&](std::uint64_t trace) { return std::ranges::binary_search(found.traces_left, trace); };
  std::vector<std::uint64_t> orphans;
  for (const std::vector<std::uint64_t>& wanted : found.traces_wanted) {
    if (std::ranges::none_of(wanted, is_left)) orphans.push_back(wanted.empty() ? 0 : wanted.front());
  }
  std::ranges::sort(orphans);
  return orphans;
}

Proposal ask_source(const SourceCheck::Question& question, std::optional<SourceClaim> release,
                    std::optional<SourceHold> hold) {
  const Lineage& lineage = *question.lineage;
  return {group_of(lineage.first_partition()),
          encode(PartitionCommand(AskSource{question.table, lineage.first_key(), release, hold}))};
}

Result<Numbered> find_sought(const PartitionVersion& version, const Schema& schema, ScanSpec spec,
                             const RowSearch::Sought& sought, Numbered found) {
  for (const Column& column : schema.columns) spec.columns.push_back(column.id);
  TH_TRY(check_values(*schema.find(schema.partition_by), sought.keys));
  TH_TRY(visit_stored_rows(version, spec, &sought.keys, [&](std::span<const Value> row) {
    const std::uint64_t digest = search_digest(schema, row);
    if (std::ranges::binary_search(sought.digests, digest)) found.rows.push_back({digest, hashes_of(schema, row)});
    return found.rows.size() < sought.digests.size();
  }));
  return found;
}

Result<Numbered> find_traces(const PartitionVersion& version, const Schema& schema, NumberingColumns numbering,
                             ScanSpec spec, std::uint64_t first_row, Numbered found) {
  for (const Column& column : schema.columns) spec.columns.push_back(column.id);
  std::size_t wanted = 0;
  const auto fits = [&] { return found.traces_left.size() + wanted < kMostTraces; };
  TH_TRY(visit_stored_rows(version, spec, nullptr, [&](std::span<const Value> row) {
    if (as_count(row[numbering.row]) == first_row) {
      std::ranges::copy(traces_left(first_row, as_count(row[numbering.digest])), std::back_inserter(found.traces_left));
    } else {
      wanted += found.traces_wanted.emplace_back(traces_wanted(schema, numbering, row)).size();
    }
    return fits();
  }));
  if (!fits()) found.traces_wanted = {{}};
  return found;
}

Result<Numbered> find(const PartitionVersion& version, const FindNumbered& request, LeaderHint leader) {
  const Schema& schema = *TH_TRY(stored_schema(version, request.table));
  const std::optional<NumberingColumns> numbering = numbering_columns(schema);
  if (!numbering) return find_sought(version, schema, {.table = request.table}, request.sought, {leader, true});
  const ColumnId row_column = schema.columns[numbering->row].id;
  ScanSpec spec{.table = request.table,
                .filters = {{row_column, abi::Compare::ge, std::vector{request.first_row}},
                            {row_column, abi::Compare::le, std::vector{request.last_row}}}};
  Numbered found{leader, true};
  const auto first = static_cast<std::uint64_t>(request.first_row);
  if (!request.sought.digests.empty()) return find_sought(version, schema, spec, request.sought, found);
  if (request.traces) return find_traces(version, schema, *numbering, spec, first, found);
  if (request.places.empty()) {
    spec.columns = {row_column};
    std::vector<bool> held(static_cast<std::uint64_t>(request.last_row) - first + 1);
    TH_TRY(visit_stored_rows(version, spec, nullptr, [&](std::span<const Value> row) {
      const std::uint64_t number = as_count(row[0]);
      const std::uint64_t at = number - first;
      if (at < held.size() && !held[at]) {
        held[at] = true;
        found.numbers.push_back(number);
      }
      return true;
    }));
    std::ranges::sort(found.numbers);
    return found;
  }
  for (const Column& column : schema.columns) spec.columns.push_back(column.id);
  TH_TRY(visit_stored_rows(version, spec, nullptr, [&](std::span<const Value> row) {
    const std::uint64_t number = as_count(row[numbering->row]);
    const auto after = std::ranges::upper_bound(request.places, number, {}, &PlaceRun::first_row);
    const std::optional<Link> place = after == request.places.begin() ? std::nullopt : std::prev(after)->find(number);
    if (place && place->digest != as_count(row[numbering->digest]) &&
        follows({number - 1, place->digest_before}, schema, row))
      found.fork = std::max(found.fork, number);
    return true;
  }));
  return found;
}

}  // namespace

std::optional<Link> PlaceRun::find(std::uint64_t row) const {
  std::array<std::uint64_t, 2> pair{};
  const std::size_t offset = (row - first_row) * sizeof pair[0];
  if (offset + sizeof pair > digests.size()) return std::nullopt;
  std::memcpy(pair.data(), &digests[offset], sizeof pair);
  return Link{row, pair[1], pair[0]};
}

struct SourceCheck::Round {
  Fn<std::optional<FindNumbered>()> next;
  Instant deadline;
  Done<Numbered> done;
  std::vector<Link> places;
  Result<Numbered> joined;
  unsigned askers = kAskedAtOnce;
};

SourceCheck::SourceCheck(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster)
    : env_(env), cluster_(cluster), reads_(env, bus, replicas, cluster, env.limits.write_deadline, find) {}

void SourceCheck::look_up(TableId table, RowSearch& search, Instant deadline, Fn<Result<>()> judge, Done<void> done) {
  auto next = [table, left = search.take_sought()]() mutable -> std::optional<FindNumbered> {
    if (left.empty()) return std::nullopt;
    FindNumbered request = spanning(table, left.back().first_row, left.back().last_row);
    request.where = left.back().partition;
    request.sought = std::move(left.back());
    left.pop_back();
    return request;
  };
  ask_all(std::move(next), deadline,
          [this, &search, judge = std::move(judge), done = std::move(done)](Result<Numbered> found) mutable {
            offload(
                env_, Pool::storage,
                [&search, judge = std::move(judge), found = std::move(found)]() mutable -> Result<> {
                  search.note_stored(TH_TRY(std::move(found)).rows);
                  return judge();
                },
                std::move(done));
          });
}

void SourceCheck::check(Question question, Done<SourceFinding> done) {
  Lineage& lineage = *question.lineage;
  auto go_on = [this, question, &lineage, done = std::move(done)](Result<> looked_up) mutable {
    if (!looked_up) return done(std::unexpected(std::move(looked_up).error()));
    if (lineage.look() == Look::rows) return done(SourceFinding());
    // A claim is made with a file's first row, so a body that is all new seldom meets one. If it does, its swap fails.
    if (!lineage.opens_file() || !(lineage.last_stored().rows > 0 || question.expects_claim || question.deletion))
      return judge(question, std::nullopt, std::move(done));
    ask_claim(question, std::nullopt, [this, question, done = std::move(done)](Result<Claim> claim) mutable {
      claim ? judge(question, *claim, std::move(done)) : done(std::unexpected(claim.error()));
    });
  };
  look_up(
      question.table, lineage.search(), question.deadline, [&lineage] { return lineage.note_stored(); },
      std::move(go_on));
}

std::optional<Proposal> SourceCheck::end_of_hold(const Question& question) {
  if (!question.deletion || !question.lineage->opens_file()) return std::nullopt;
  return ask_source(question, std::nullopt, SourceHold{*question.deletion, /*ends=*/true});
}

void SourceCheck::judge(Question question, Claim claim, Done<SourceFinding> done) {
  const Result<Ownership> ownership = Ownership::of(*question.lineage, claim, question.deletion.has_value());
  if (!ownership) return done(std::unexpected(ownership.error()));
  auto then = [this, question, ownership = *ownership, done = std::move(done)](Result<std::uint64_t> shared) mutable {
    shared ? settle_doubt(question, ownership, *shared, std::move(done)) : done(std::unexpected(shared.error()));
  };
  offload(
      env_, Pool::storage, [ownership = *ownership] { return ownership.places_to_check(); },
      [this, question, then = std::move(then)](std::vector<Link> places) mutable {
        find_forks(question.table, question.partitions, std::move(places), question.deadline, std::move(then));
      });
}

void SourceCheck::settle_doubt(Question question, const Ownership& ownership, std::uint64_t shared,
                               Done<SourceFinding> done) {
  const std::optional<Link> place = shared == 0 ? ownership.place_in_doubt() : std::nullopt;
  if (!place) return conclude(question, ownership, shared, std::move(done));
  auto then = [this, question, ownership, place = *place, done = std::move(done)](Result<bool> orphaned) mutable {
    if (!orphaned) return done(std::unexpected(orphaned.error()));
    *orphaned ? done(may_be_another_file(place)) : conclude(question, ownership, 0, std::move(done));
  };
  seek_lasting_orphan(question, place->row, {}, kFirstPause, std::move(then));
}

// A write that is under way has reached only some partitions, so a row counts only if it stays without a predecessor.
void SourceCheck::seek_lasting_orphan(Question question, std::uint64_t row, std::vector<std::uint64_t> suspects,
                                      Duration pause, Done<bool> done) {
  using Orphans = std::vector<std::uint64_t>;
  auto then = [this, question, row, suspects = std::move(suspects), pause,
               done = std::move(done)](Result<Orphans> orphans) mutable {
    if (!orphans) return done(std::unexpected(orphans.error()));
    if (!suspects.empty())
      std::erase_if(*orphans, [&](std::uint64_t one) { return !std::ranges::binary_search(suspects, one); });
    if (orphans->empty() || pause > kLastPause) return done(!orphans->empty());
    env_.loop.start_timer(
        pause, [this, question, row, suspects = *std::move(orphans), pause, done = std::move(done)]() mutable {
          seek_lasting_orphan(question, row, std::move(suspects), 4 * pause, std::move(done));
        });
  };
  FindNumbered request = spanning(question.table, row - 1, row);
  request.traces = true;
  ask_all(
      to_all(std::move(request), question.partitions), question.deadline,
      [this, then = std::move(then)](Result<Numbered> found) mutable {
        offload(
            env_, Pool::storage,
            [found = std::move(found)]() mutable -> Result<Orphans> { return find_orphans(TH_TRY(std::move(found))); },
            std::move(then));
      });
}

void SourceCheck::conclude(Question question, const Ownership& ownership, std::uint64_t shared,
                           Done<SourceFinding> done) {
  Result<SourceFinding> finding = ownership.judge(shared);
  if (const Result<> seen = finding ? ownership.check_later_pieces(question.rejects) : Result<>(); !seen)
    return done(std::unexpected(seen.error()));
  const Claim release = finding ? ownership.claim_to_release(*finding) : std::nullopt;
  if (!release) return done(std::move(finding));
  ask_claim(question, release, [finding, done = std::move(done)](Result<Claim> released) mutable {
    done(released ? finding : std::unexpected(released.error()));
  });
}

void SourceCheck::ask_claim(const Question& question, Claim release, Done<Claim> done) {
  const auto hold = question.deletion.transform([](const WriteId& id) { return SourceHold{id}; });
  const auto claim_in = [](const Result<Bytes>& outcome) -> Result<Claim> {
    return TH_TRY(decode<Result<Claim>>(TH_TRY(outcome)));
  };
  cluster_.proposer().submit({ask_source(question, release, hold)}, question.deadline,
                             [claim_in, done = std::move(done)](const std::vector<Result<Bytes>>& outcomes) mutable {
                               done(claim_in(outcomes.front()));
                             });
}

void SourceCheck::find_forks(TableId table, std::uint32_t partitions, std::vector<Link> places, Instant deadline,
                             Done<std::uint64_t> done) {
  if (places.empty()) return done(0);
  // Only the last fork counts.
  const std::size_t earlier = places.size() - std::min(places.size(), kPlacesInARound);
  FindNumbered request = spanning(table, places[earlier].row, places.back().row);
  std::vector<Link> latest(places.begin() + static_cast<std::ptrdiff_t>(earlier), places.end());
  if (latest.size() <= kPlacesSentToAll) request.places = runs_of(latest);
  places.resize(earlier);
  ask_all(
      to_all(std::move(request), partitions), deadline,
      [this, table, partitions, places = std::move(places), deadline,
       done = std::move(done)](Result<Numbered> found) mutable {
        if (!found) return done(std::unexpected(std::move(found).error()));
        if (found->fork > 0) return done(found->fork - 1);
        find_forks(table, partitions, std::move(places), deadline, std::move(done));
      },
      std::move(latest));
}

void SourceCheck::ask_all(Fn<std::optional<FindNumbered>()> next, Instant deadline, Done<Numbered> done,
                          std::vector<Link> places) {
  const auto round = std::make_shared<Round>(Round{std::move(next), deadline, std::move(done), std::move(places)});
  for (unsigned asker = 0; asker < kAskedAtOnce; ++asker) ask_next(round);
}

void SourceCheck::ask_next(const std::shared_ptr<Round>& round) {
  std::optional<FindNumbered> request = round->joined ? round->next() : std::nullopt;
  if (!request) {
    if (--round->askers == 0) round->done(std::move(round->joined));
    return;
  }
  ask(round, *std::move(request));
}

void SourceCheck::ask(const std::shared_ptr<Round>& round, FindNumbered request) {
  FindNumbered sequel{request.table, request.where, request.first_row, request.last_row};
  reads_.ask(std::move(request), round->deadline,
             [this, round, sequel = std::move(sequel)](Result<Numbered> found) mutable {
               if (found) sequel.places = runs_of(places_at(round->places, found->numbers));
               if (!sequel.places.empty()) return ask(round, std::move(sequel));
               Result<Numbered>& joined = round->joined;
               if (joined && found) {
                 joined->rows.insert(joined->rows.end(), found->rows.begin(), found->rows.end());
                 std::ranges::copy(found->traces_left, std::back_inserter(joined->traces_left));
                 std::ranges::move(found->traces_wanted, std::back_inserter(joined->traces_wanted));
                 joined->fork = std::max(joined->fork, found->fork);
               } else if (joined) {
                 joined = std::move(found);
               }
               ask_next(round);
             });
}

}  // namespace th
