#pragma once

// Arrow's libraries take 45 ms to load, so one process does many jobs. They come over the socket that is its standard
// input: the size of the arguments in 64 bits, with the job's input and output attached, and then the arguments, each
// ended by a zero byte. It answers one byte for a success. After a failure it says why on standard error, and exits.

#include <functional>
#include <span>

namespace th::parquet_text {

// Calls `run` for each job, with its files as standard input and output, until one fails or the socket ends.
// Returns whether all succeeded.
bool serve_jobs(const std::function<bool(std::span<char*> arguments)>& run);

}  // namespace th::parquet_text
