#pragma once

#include "os/store/external_store.h"

namespace th {

// See open_object_store().
Result<std::shared_ptr<ExternalStore>> open_s3_store(const std::string& url, Duration patience);

}  // namespace th
