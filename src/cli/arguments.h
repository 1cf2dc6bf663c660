#pragma once

#include <CLI/CLI.hpp>

namespace th {

// Parses as CLI11 does, but for two of its habits. It would take `--name=` for `--name`, which then swallows the next
// word or sets a flag, and it would read 010 as 8. Throws CLI::ParseError.
void parse_arguments(CLI::App& app, int count, char** arguments);

}  // namespace th
