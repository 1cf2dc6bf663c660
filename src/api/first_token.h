#pragma once

#include "api/endpoints.h"

namespace th {

// Forms the cluster and gives it its first admin token. That token must be the same when a formation is repeated, since
// the first answer may have been lost, and another in each cluster, since an earlier one may have revoked it. So it
// follows from the nodes' secret and the cluster's id.
//
// The id is only drawn as the cluster forms. The genesis therefore holds a stand-in that no token matches, and this
// replaces it once. A repeat finishes what was cut short, and is a conflict after the token has been revoked.
void form_with_first_token(ApiParts& parts, Formation formation, Done<std::string> done);

}  // namespace th
