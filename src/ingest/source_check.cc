#include "ingest/source_check.h"

#include <algorithm>
#include <cstring>

#include "base/codec.h"
#include "cluster/proposer.h"
#include "ingest/stored_rows.h"
#include "partition/commands.h"

namespace th {
namespace {

constexpr unsigned kAskedAtOnce = 8;
// This bounds a message. Each round scans only the rows with those numbers.
constexpr std::size_t kPlacesInARound = 524288;
// Beyond this, a partition is sent only the places at which it has rows.
constexpr std::size_t kPlacesSentToAll = 1024;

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

Result<Numbered> find(const PartitionVersion& version, const FindNumbered& request, LeaderHint leader) {
  const Schema& schema = *TH_TRY(stored_schema(version, request.table));
  const std::optional<NumberingColumns> numbering = numbering_columns(schema);
  if (!numbering) return fail(Code::bad_request, "not_numbered", "the table does not number its rows");
  const ColumnId row_column = schema.columns[numbering->row].id;
  ScanSpec spec{.table = request.table,
                .filters = {{row_column, abi::Compare::ge, std::vector{request.first_row}},
                            {row_column, abi::Compare::le, std::vector{request.last_row}}}};
  Numbered found{leader, true};
  if (request.places.empty() && request.sought.digests.empty()) {
    spec.columns = {row_column};
    const auto first = static_cast<std::uint64_t>(request.first_row);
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
  if (request.places.empty()) {
    TH_TRY(check_values(*schema.find(schema.partition_by), request.sought.keys));
    TH_TRY(visit_stored_rows(version, spec, &request.sought.keys, [&](std::span<const Value> row) {
      const std::uint64_t digest = as_count(row[numbering->digest]);
      if (std::ranges::binary_search(request.sought.digests, digest))
        found.rows.push_back({digest, hashes_of(schema, row)});
      return found.rows.size() < request.sought.digests.size();
    }));
    return found;
  }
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

void SourceCheck::check(Question question, Done<SourceFinding> done) {
  Lineage& lineage = *question.lineage;
  auto next_lookup = [table = question.table, left = lineage.take_sought()]() mutable -> std::optional<FindNumbered> {
    if (left.empty()) return std::nullopt;
    FindNumbered request = spanning(table, left.back().first_row, left.back().last_row);
    request.where = left.back().partition;
    request.sought = std::move(left.back());
    left.pop_back();
    return request;
  };
  // A claim is made with a file's first row, so a body that is all new seldom meets one. If it does, its swap fails.
  auto go_on = [this, question, done = std::move(done)](Result<bool> any_stored) mutable {
    if (!any_stored) return done(std::unexpected(std::move(any_stored).error()));
    if (!question.lineage->opens_file() || !(*any_stored || question.expects_claim))
      return judge(question, std::nullopt, std::move(done));
    ask_claim(question, std::nullopt, [this, question, done = std::move(done)](Result<Claim> claim) mutable {
      claim ? judge(question, *claim, std::move(done)) : done(std::unexpected(claim.error()));
    });
  };
  ask_all(std::move(next_lookup), question.deadline,
          [this, &lineage, go_on = std::move(go_on)](Result<Numbered> found) mutable {
            offload(
                env_, Pool::storage,
                [&lineage, found = std::move(found)]() mutable -> Result<bool> {
                  TH_TRY(lineage.note_stored(TH_TRY(std::move(found)).rows));
                  return lineage.last_stored().rows > 0;
                },
                std::move(go_on));
          });
}

void SourceCheck::judge(Question question, Claim claim, Done<SourceFinding> done) {
  const Result<Ownership> ownership = Ownership::of(*question.lineage, claim, question.deleting);
  if (!ownership) return done(std::unexpected(ownership.error()));
  auto then = [this, question, ownership = *ownership, done = std::move(done)](Result<std::uint64_t> shared) mutable {
    shared ? conclude(question, ownership, *shared, std::move(done)) : done(std::unexpected(shared.error()));
  };
  offload(
      env_, Pool::storage, [ownership = *ownership] { return ownership.places_to_check(); },
      [this, question, then = std::move(then)](std::vector<Link> places) mutable {
        find_forks(question.table, question.partitions, std::move(places), question.deadline, std::move(then));
      });
}

void SourceCheck::conclude(Question question, const Ownership& ownership, std::uint64_t shared,
                           Done<SourceFinding> done) {
  Result<SourceFinding> finding = ownership.judge(shared);
  const Claim release = finding ? ownership.claim_to_release(*finding) : std::nullopt;
  if (!release) return done(std::move(finding));
  ask_claim(question, release, [finding, done = std::move(done)](Result<Claim> released) mutable {
    done(released ? finding : std::unexpected(released.error()));
  });
}

void SourceCheck::ask_claim(const Question& question, Claim release, Done<Claim> done) {
  const Lineage& lineage = *question.lineage;
  const PartitionCommand command = AskSource{question.table, lineage.first_key(), release};
  const auto claim_in = [](const Result<Bytes>& outcome) -> Result<Claim> {
    return TH_TRY(decode<Result<Claim>>(TH_TRY(outcome)));
  };
  cluster_.proposer().submit({{group_of(lineage.first_partition()), encode(command)}}, question.deadline,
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
      [request = std::move(request), left = partitions]() mutable -> std::optional<FindNumbered> {
        if (left == 0) return std::nullopt;
        request.where = PartitionId(--left);
        return request;
      },
      deadline,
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
                 joined->fork = std::max(joined->fork, found->fork);
               } else if (joined) {
                 joined = std::move(found);
               }
               ask_next(round);
             });
}

}  // namespace th
