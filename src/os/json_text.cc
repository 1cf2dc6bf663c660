#include "os/json_text.h"

#include <nlohmann/json.hpp>

namespace th {

std::string json_quoted(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace);
}

}  // namespace th
