#include "ingest/write/stage_guard.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/limits.h"
#include "partition/write_memory.h"

namespace th {

void void_stage(Env& env, Cluster& cluster, AbandonStage abandon, Instant deadline, Done<> done) {
  TH_PROBE("ingest.stage_voided");
  cluster.change(std::move(abandon),
                 [done = std::move(done)](const Result<Unheard>& made) mutable {
                   done(made ? Result<>() : std::unexpected(made.error()));
                 },
                 {.arrived = std::min(env.loop.now(), deadline - env.limits.catalog_change_deadline)});
}

void confirm_shares(Cluster& cluster, const Write& write, TableId generation, const KeyNote& note, Instant deadline,
                    Done<> done) {
  auto mark_or_look = [&cluster, &write, generation, note, deadline,
                       done = std::move(done)](const std::vector<Result<Bytes>>& shares) mutable {
    for (const Result<Bytes>& share : shares) {
      if (!share) return done(std::unexpected(share.error()));
      // Such a partition lacks the table, and says nothing of its share.
      const auto told = decode<Result<Bytes>>(*share);
      if (told && !*told && (told->error().code == Code::not_found || told->error().retryable()))
        return done(std::unexpected(told->error()));
    }
    const std::size_t unstored = Write::count_unstored(shares);
    if (unstored == 0) return done({});
    const WriteRequest& request = write.request();
    const WriteId id =
        id_of_note(fmt::format("tried {} {}", request.principal, *request.idempotency_key), generation, 0);
    const auto mark = unstored == shares.size() ? std::optional(note) : std::nullopt;
    auto judge = [name = request.table, done = std::move(done)](const std::vector<Result<Bytes>>& outcomes) mutable {
      const Result<std::optional<KeyNote>> marked = decode_claim(outcomes.front());
      if (!marked) return done(std::unexpected(marked.error()));
      if (*marked) return done({});
      done(fail(Code::key_reused, "stored_in_part",
                "a part of this request was stored before `upgrade finish`, and a replacement of table {} may have "
                "undone that part. Send it under a new key; in a table without keys, first delete any rows that it "
                "has left",
                name));
    };
    cluster.proposer().submit({claim_key(id, generation, mark, cluster.catalog()->partitions)}, deadline,
                              std::move(judge), request.given_up);
  };
  cluster.proposer().submit(write.repeats(), deadline, std::move(mark_or_look), write.request().given_up);
}

void confirm_refusal(Cluster& cluster, std::uint64_t version, Error refusal, Fn<void(Error)> done) {
  cluster.refresh(kRefreshPatience, [&cluster, version, refusal = std::move(refusal),
                                     done = std::move(done)](const Result<>& fresh) mutable {
    if (!fresh) return done(fresh.error());
    if (cluster.catalog()->version == version) return done(std::move(refusal));
    done({Code::unavailable, "newer_schema", "this node has just heard of a change; send the request again"});
  });
}

}  // namespace th
