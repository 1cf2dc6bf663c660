#pragma once

// `tallyhost test` includes this in each source. Unlike a macro, it lets `test` and `build` share the compiled SDK.

namespace tallyhost::detail {

struct ShowsPartials {};

}  // namespace tallyhost::detail
