#pragma once

#include <string>
#include <string_view>

namespace th {

// A guest's text cut to a bounded length, with control characters and broken UTF-8 replaced.
std::string printable_guest_text(std::string_view text);

// Logs a guest's line, unless the guests of this process have had their lines for this second. Safe from any thread.
void write_guest_log(std::string_view line);

}  // namespace th
