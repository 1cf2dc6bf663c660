#pragma once

#include "deploy/artifacts.h"
#include "query/query.h"
#include "shard/run/protocol.h"

namespace th {

// What runs a job. Null unless it is loaded. A query brings its function along. Loop thread only.
inline std::shared_ptr<const Program> find_program(const Artifacts& artifacts, const Job& job) {
  return query::is_query(job.native) ? query::find_program(job.native, job.args) : artifacts.find(job.native);
}

}  // namespace th
