#pragma once

#include <string_view>

namespace tallyhost::abi {

// In a module built with detail/shows_partials.h, a Reduction with this state answers with the partial as JSON. Only
// `tallyhost test` builds such modules. No encoded arguments equal it.
inline constexpr std::string_view kShowPartial = "show";

}  // namespace tallyhost::abi
