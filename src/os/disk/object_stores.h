#pragma once

#include "env/object_store.h"

namespace th {

// The store at an absolute path. It touches nothing yet.
Result<std::shared_ptr<ObjectStore>> open_object_store(const std::string& place);

}  // namespace th
