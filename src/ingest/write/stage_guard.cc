#include "ingest/write/stage_guard.h"

#include "base/check.h"
#include "base/limits.h"

namespace th {

void void_stage(Env& env, Cluster& cluster, AbandonStage abandon, Instant deadline, Done<> done) {
  TH_PROBE("ingest.stage_voided");
  cluster.change(std::move(abandon),
                 [done = std::move(done)](const Result<Unheard>& made) mutable {
                   done(made ? Result<>() : std::unexpected(made.error()));
                 },
                 {.arrived = std::min(env.loop.now(), deadline - env.limits.catalog_change_deadline)});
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
